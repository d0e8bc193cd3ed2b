# `encryption apply` on a key directory skipped the validator's lock

**Found by** a model's trial of the operator's tools.

**Symptom.** `--directory north/keys` encrypted the keys of a running validator, while `--directory north` was refused.

**Cause.** A directory without `keys/` counted as a workstation's or auditor's, whose lock no validator holds.

**Fix.** If the directory is the `keys/` of its lexical or physical parent, and that has a `config.toml`, the command locks the parent's store.

**Cost.** None. If `keys/` is a symbolic link and the operator names its target, no path leads to the validator, so its lock is still not taken.

**Tests.** `cli.TestEncryptionApplyLocksTheStoreOfAKeyDirectory` failed before. `cli.TestEncryptionApplyAcceptsAnAuditorDirectoryNamedKeys` is the control.
