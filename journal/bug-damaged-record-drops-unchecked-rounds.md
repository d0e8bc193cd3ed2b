# A damaged record after a restore turned unchecked rounds into `absent`

- **Found by** a model's trial of clients.
- **Symptom.** Six credited rounds were `absent` for good.
- **Cause.** Only the damaged record listed them as [unchecked](bug-restored-workstation-reports-absent.md).
- **Fix.** At its start, the agent checks the gaps before its damaged latest records again, and their replacements list the rounds that remain.
- **Test.** `TestDamagedRecordAfterAGapKeepsItsRoundsUnchecked`.
- **Cost.** None.
