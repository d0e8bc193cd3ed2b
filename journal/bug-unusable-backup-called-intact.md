# A backup that could not be restored was called intact

- **Found by:** a model's trial of backup and restore.
- **Symptom:** `backup` and `verify` exited 0 with a missing pinned model, a truncated genesis or trust file, no data
  directory, or a flipped bit in a file name of the archive.
- **Cause:** They checked only the records, the log and the checksums of the files that were present. No ZIP checksum
  covers a name.
- **Fix:** Both apply the checks of a validator's start to the key, configuration, genesis file, first model and trust
  files, require a ledger unless none is due, and require each retained model and aggregate. The list of those comes
  from executing the stored blocks: the stored snapshot can be a round behind, and then names files that a healthy
  validator has deleted. A name in the ZIP directory must equal its copy in the local header. `restore` keeps what it
  has extracted, and reports the same faults.
- **Test:** `TestUnusableDirectoryIsNeitherBackedUpNorIntact`, `TestUnusableBackupIsReportedByVerifyAndRestore`,
  `TestMissingModelIsSavedOnlyOnRequestAndIsNeverIntact`, `TestDamagedFileNameInABackupIsRefused`.
- **Cost:** `verify` needs the encryption key of encrypted keys. A model that all peers have lost makes `backup` fail
  until it gets `--allow-missing-models`.
