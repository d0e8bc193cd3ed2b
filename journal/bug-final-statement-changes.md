# After more than f wrong clocks, a final statement changed

- **Found by:** a model's review of the promises.
- **Symptom:** A round dated a year ahead made the current month's statement final, and the correction then moved credit
  into that month. Clocks that fell behind just after an outage did the same.
- **Cause:** A statement was final with the first round after its period, although a later result could still move that
  round into the gap before it.
- **Fix:** A statement is final only if no continuation of the log can move that round. Rounds move only into a gap that
  holds them, so that is so once the log has continued for as long as each earlier gap. Gaps of up to 5 minutes take no
  rounds, and one correction moves less than 7 days of them. The statement still cites the first round after its period,
  so its bytes are those of earlier releases.
- **Failed attempt:** Comparing the round's date with the auditor's clock missed a wrong date that had passed, and clocks
  that fell behind. It is removed.
- **Test:** `TestFinalStatementSurvivesLaterRounds`, and the property test `TestNoAgreedTimeMovesASettledRound`.
- **Cost:** After a gap of over 5 minutes, finality waits as long as the gap, up to 7 days: one or two more hours in a pause.
  If more than f clocks run ahead for 7 days of rounds, those rounds keep their dates, and later ones count at the last of
  them until the true time reaches it. Earlier releases moved them.
