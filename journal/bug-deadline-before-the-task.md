# `task.deadline` had passed when the task arrived

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** With default timeouts and 5,000,000 parameters, a consortium that started late in a period gave its trainers no time.
- **Cause.** The [lead of an unmeasured link](bug-deadline-of-an-unmeasured-link.md) was limited to half a period, but such a round lasts only `submit_timeout`.
- **Fix.** The gateway limits the lead of an unproven rate to half of the time that the round has left. The agent limits any stated lead
  likewise, by its own estimate of the round's end.
- **Test.** `TestLeadOfAnUnprovenLinkTakesAtMostHalfOfTheRound` and `TestCutoffLeadLeavesTimeToTrainInEachPartOfAPeriod`.
