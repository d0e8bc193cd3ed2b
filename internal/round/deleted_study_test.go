package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/governance"
)

func TestEndedQueryIsJoinedAgainAfterItsEvaluatedStudyIsDeleted(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	query := newQueryChange("auroc", lungHospitals, true)
	query.Plan.Query.EvaluatedStudy = 1
	query.Plan.Query.EvaluatedModel = ledger.StudyState.Model
	ledger.startStudy(query)
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
	deletion := governance.Change{Kind: governance.DeleteStudy, Study: 1}
	ledger.requireOutcome(0, newProposal(deletion), "being evaluated")
	ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: 2})
	ledger.applyChange(deletion)

	ledger.replaceKey(1)
	requireEqual(t, "HasJoined with a replaced key", ledger.getStudy(2).Membership.HasJoined("h1"), false)
	ledger.joinStudy(2, 1)
	ledger.endForChange()
	requireEqual(t, "HasJoined after the new consent", ledger.getStudy(2).Membership.HasJoined("h1"), true)
}
