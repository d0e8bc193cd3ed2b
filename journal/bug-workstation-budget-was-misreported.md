# `workstation status` counted a round that the paused study did not have, and no alert knew `max_epsilon`

**Found by** a model's review, and by reading [differential-privacy.md](differential-privacy.md).

| Cause | Fix | Test |
|---|---|---|
| Uploads to an aborted round had spent the other workstations' budgets, which pauses the study. One that had not uploaded counted only its own | A task of an exhausted study has 0 remaining rounds. `model history` names that pause | `agent.TestTrainingPausesOnceAnAbortedRoundHasSpentTheAgentsBudgets` failed first |
| The ledger knows neither `max_epsilon` nor a lost release before it is reported, so its alert stayed silent | `workstation status --metrics` states the own and the study's remaining rounds, and `FedledgerWorkstationBudgetLow` compares them | `privacy_budget.sh`, `alerts_test.yml` |

Sending the limit to the validator was rejected: it needs a new message, and the textfile collector already serves the agent's tasks.
