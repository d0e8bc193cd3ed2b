# The dashboard misstated rollbacks and proposed models

- **Found by** a model's trial that compared the dashboard with its record of proposals.
- **Symptom.** A proposed model showed as a rollback once any rollback had restored the same file. A light gateway showed each rollback as a replacement,
  and a rollback to the current model showed nothing.
- **Cause.** The page inferred the change from the digests of the models that were retained at the time of the request.
- **Fix.** It reads the round's applied proposal. Without one, a changed model has `kind_unknown` and shows as "a rollback or a replacement".
- **Test.** `dashboard.TestReplacementsFollowTheAppliedProposals`.
- **Later.** [A rollback to the current model without its proposal](bug-dashboard-omits-rollback-to-current-model.md).
