# `encryption apply` left the key of a workstation's standby in plaintext

**Found by** a model's trial of the operator's tools.

**Symptom.** The command succeeded for a workstation, and `standby/keys/identity.key`, which reads the log and the models, stayed as it was. A change of the encryption key missed it too.

**Cause.** The command knew one key directory.

**Fix.** It also applies itself to `standby/`, under that directory's locks, at no cost.

**Test.** `cli.TestEncryptionApplyIncludesTheStandbyOfAWorkstation`.
