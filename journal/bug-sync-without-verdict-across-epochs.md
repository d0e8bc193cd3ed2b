# `audit sync` gave no verdict on a rollback across a change of validators

- **Found by:** a model's trial of the audit commands.
- **Symptom:** After all founders restored backups from before the change, `sync` exited 1 and saved nothing, also once
  the new history was longer.
- **Cause:** Every checkpoint of an ended epoch counted as a failed answer.
- **Fix:** If no source has a current checkpoint, those of current validators are verified under their own epoch and
  compared with the copy. A fork needs f+1 such sources, because one faulty validator may hold all keys of an ended
  epoch; otherwise it is a rollback.
- **Test:** `TestSyncGivesAVerdictIfTheValidatorsReturnToAnEndedEpoch`.
