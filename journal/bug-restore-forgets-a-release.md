# A quorum's return to backups forgot its releases

**Found by** a model's reading of the rules for exact queries and cohorts. The guarantees had stated it as a limit.

**Symptom.** A restored ledger admits an exact query over a subset of a lost one's hospitals, or new weights for a cohort. Either sum can be subtracted from the lost one.

**Cause.** Only the ledger kept the cohort and the weights.

**Fix.** Each workstation keeps them in `privacy-budget.json` once it has verified a result that is not aborted, and refuses another cohort or weight.
Such a round needs every listed workstation, so one that remembers suffices.

**Rejected on paper.** Recording at the upload, as for the budget: an exact query that aborts and is ended would then bind its workstations for ever.

**Cost.** One write for each cohort. After such a restore, a cohort needs its earlier sample counts or a vote for another list. Releases before the upgrade are not recorded.

**Tests.** `workstation.TestLostExactQueryAdmitsNoOtherCohort`, `workstation.TestLostReleaseOfACohortAdmitsNoOtherWeight`.

The ledger's epsilon follows from [the agents' reports](bug-ledger-missed-the-agents-budgets.md).
