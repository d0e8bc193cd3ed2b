# Two of root's commands locked out the service user

- **Found by:** a model's trial of backup and restore.
- **Symptom:** After root ran `encryption apply` on a restored directory, the validator could not open `records/LOCK`.
  After root's first incremental backup, the timer could not write to `segments/`.
- **Cause:** Both were created without the owner of their directory.
- **Fix:** They get that owner, as do the copies of segments, which later archives share.
- **Test:** `TestRootCreatesTheLockFileForTheOwnerOfTheRecords`,
  `TestRootCopiesSegmentsForTheOwnerOfTheBackupDirectory`.
