# After more than f wrong clocks, a final statement changed

- **Found by:** a model's review of the promises.
- **Symptom:** A round dated a year ahead made the current month's statement final, and the correction then moved credit
  into that month.
- **Cause:** Finality rested on the agreed time alone.
- **Fix:** In part: a round dated after the auditor's own clock makes no statement final. That clock can only delay
  finality, so final statements stay identical. It remains open if the wrong date has passed and the copy lacks the
  correction. Such a log equals that of a true outage, so no rule can tell them apart.
- **Test:** `TestRoundDatedInTheFutureMakesNoStatementFinal`. `TestFinalStatementSurvivesTheCorrectionOfAPastDate` is
  expected to fail.
