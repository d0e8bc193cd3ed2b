# One failed sync of a directory made the validator panic

- **Found by:** a model's trial with injected disk errors.
- **Symptom:** Exit code 2 with a stack trace, in place of `storage failure`. Nothing was lost.
- **Cause:** Pebble panics if the sync after a marker file fails, on its own goroutine.
- **Fix:** The store records any failed sync of Pebble's directory as its failure, and does not return to Pebble.
- **Test:** `TestEachFailedSyncOfTheRecordDirectoryIsAFailure`.
