# A workstation discarded two read errors

- **Found by:** a model's review of the [fix for discarded read errors](bug-discarded-read-errors.md).
- **Symptom:** A receipt silently lacked its epoch proofs, and unmasked updates of format 2 could stay without a message.
- **Cause:** Any failed read of a record's `.epochs` file, or of the directory of those updates, counted as absence.
- **Fix:** The first error is returned, and the second is logged.
- **Test:** `TestUnreadableEpochsFileIsAnErrorAndNotDamage`, `TestUnlistedDirectoryOfStoredUpdatesIsLogged`.
