# The dashboard omitted a rollback to the current model

- **Found by** a model's trial that [compared the dashboard with its record of proposals](bug-dashboard-misstates-rollbacks.md).
- **Symptom.** A light gateway showed nothing for it, nor did a validator after 32 later proposals.
- **Cause.** Without the proposal, the page relied on a change of the model's digest.
- **Fix.** It also reads the retained models, which record each replacement from protocol 4 on. A light gateway gets their list from f+1 validators if a round has kept its digest.
  The page says "a rollback or a replacement".
- **Cost.** A light gateway queries only after a request for its dashboard or metrics, so the mark appears with the next refresh.
- **Tests.** `light.TestInspectionHasARollbackToTheCurrentModel` and `dashboard.TestRollbackToTheCurrentModelIsShownWithoutItsProposal`, whose fixture now has the entries that a real rollback leaves.
