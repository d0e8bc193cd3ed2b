# A backup could pair its data with a later trust file

- **Found by:** a model's review of the backup code.
- **Symptom:** If the validators changed while a backup checked its data, the archive had a `trust.json` of an epoch
  that its ledger had not reached.
- **Cause:** The files outside the data directory were read when the archive was written, after the check.
- **Fix:** They are read once, before the data.
- **Test:** `TestBackupHoldsTheTrustFileFromBeforeItsData`.
