# A restored workstation called credited rounds `absent`

- **Found by** a model's trial of clients.
- **Symptom.** After its directory returned to a backup, `workstation status` said that the agent had been stopped in rounds that it had earned. The log was right.
- **Cause.** The agent inferred `absent` from a gap between its records, or from a roster that was sealed before its start.
- **Fix.** Such rounds are `unknown` until the agent has fetched a receipt or a final refusal for each. Records carry the rounds that remain in
  `unchecked_rounds`, so a restart continues the checks. Gaps that earlier releases recorded stay `absent`.
- **Tests.** `TestRestoredAgentFetchesTheCreditsAfterItsBackup`, `TestMissedRoundsBecomeAbsentAcrossARestart`.
- **Cost.** Each missed round gets a record, and a download of its entries. So that this does not delay current rounds, the checks start at a random time and,
  by calculation, use about 12 KB/s, or [less on a slow link](bug-checks-cost-live-credit.md). With 2,400 workstations, a missed day of 10-minute rounds then takes 5 hours to check.
