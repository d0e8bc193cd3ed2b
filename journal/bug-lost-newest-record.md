# A credited round was `absent` if its record was the newest and was lost

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** `workstation status` said that the agent had been stopped.
- **Cause.** Only the next record shows that one is [lost](bug-damaged-records-give-false-outcomes.md), and a restarted agent named the last remaining one as its predecessor.
- **Fix.** If `trust.json` holds a later receipt than the last record, the agent fetches that round again. The rounds between them are `unknown`.
  If the whole directory returns to a backup, only [the ledger](bug-restored-workstation-reports-absent.md) shows the loss.
- **Test.** `TestLostNewestRecordsAreNotReportedAsAbsent`.
