# `encryption apply` left the target of a symbolic link in plaintext

**Found by** a model's trial of the operator's tools.

**Symptom.** With `identity.key` as a symbolic link, the command printed `encrypted` and exited with 0. The link had become an encrypted file, and its target still held the plaintext key.

**Cause.** `keyfile.EncryptKeys` renamed the new file over the link.

**Fix.** It resolves each key's path and replaces the target.

**Cost.** The command fails if the target's directory is read-only. Other hard links to a key stay plaintext, as copies do.

**Tests.** `cli.TestEncryptionApplyEncryptsTheTargetOfASymbolicLink` failed before.
