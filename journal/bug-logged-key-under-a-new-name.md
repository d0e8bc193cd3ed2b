# A replaced key that only the log held was accepted under a new name

- **Found by** a model, as a limit of the [state's list of replaced keys](bug-revoked-key-returns-after-restore.md).
- **Symptom.** `hospital enroll` took a key without `--restore-key` if it was replaced before protocol 4, or had left that list.
- **Cause.** The log can be long, so the command searched it only for rows with an existing name.
- **Fix.** It searches for every unknown key. `logged-keys.cache` keeps the progress, and is ignored if it is damaged or of another history.
- **Tests.** `TestKeyThatOnlyTheLogHoldsIsRefusedUnderANewName`, `TestKeySearchIsRepeatedOnlyAfterDamageOrInAnotherHistory`.
- **Cost.** On an upgraded ledger, a hospital's first enrollment reads the log up to the upgrade.
