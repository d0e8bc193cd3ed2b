# A directory `rounds/2026` stopped the agent

- **Found by** a model's trial of clients.
- **Symptom.** `workstation run` and `workstation status` failed because `rounds/000002026.json` did not exist.
- **Cause.** Any number, with or without `.json`, was listed as a record, which was then read under its canonical name.
- **Fix.** Only canonical names are listed.
- **Test.** `TestOnlyRecordFileNamesCountAsRounds`.
- **Cost.** None.
