# The dashboard and the metrics hid lost credit

- **Found by** a model's trial of monitoring.
- **Symptom.** After a validator or a member's gateway had been stopped for 25 rounds, it showed "42 of 42 possible credits, none lost" for 18 of 42.
  A restart cleared "No credit". A member that awaited admission showed "NaN min".
- **Cause.** The figures came from a list in memory of the rounds that the process had followed. A snapshot or a pause left a gap in it, and the gap
  held the losses. A light gateway also forgot revoked workstations, and judged a round by the last event that it had seen.
- **Fix.** Validators store the participation of 144 rounds. Each process fetches the rounds that it has not executed, and accepts what f+1
  validators report. The figures cover only consecutive rounds, and name the first and the last. The log could not replace these records,
  because it does not tell a dropout from an absence, and a light gateway has none.
- **Limits.** Rounds before the upgrade have no record. A light gateway's table of results still begins at its last start or gap, and states its length.
- **Tests.** `TestReportedCreditEqualsTheStatementAfterAGapAndARestart` runs real processes; before the fix it got 4 possible credits of 16.
  Also `TestFaultyValidatorCannotFalsifyMissedRounds`, `TestStoredHistoryIsBoundedAndNeverSpansAGap` and `TestGatewayWithoutARoundReportsNoRoundAge`.
- **Cost.** Two message kinds in protocol 4, and a stored byte for each workstation and round. A light gateway sends about f+1 small requests a round,
  and its figures follow a round's end by about 5 s at 60 validators, by calculation.
