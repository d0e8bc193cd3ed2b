# `workstation status` counted the rounds of a lost budget

**Found by** a model's trial of a quorum's restore.

**Symptom.** The restore lost a vote for a larger budget. The study was out of budget, but the status said "5 rounds remain".

**Cause.** The status reads only files, and `privacy-budget.json` has the limit of the last charge. A vote for another budget had the same effect until the next upload.

**Fix.** The agent writes the budget of each new task to `task-budget.json`. The status takes its limit and rounds from there, unless a later charge exists.
What is spent still comes from the accountant, whose file only an upload or a release changes.

**Cost.** One small synced write for each round under `differential`.

**Test.** `agent.TestRefreshedBudgetHasTheLimitOfTheCurrentTask`, which failed with those 5 rounds.
