# A backup could hold a log without a checkpoint

- **Found by:** a model's trial of backup and restore.
- **Symptom:** Just after a validator joined from a snapshot, `verify` accepted its backup and `export-log` refused it.
- **Cause:** Without a checkpoint, the comparison of the log with it was skipped.
- **Fix:** That counts as incomplete data, for which `backup` waits and then fails.
- **Test:** `TestLogWithoutACheckpointIsNotBackedUp`.
