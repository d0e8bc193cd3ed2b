package operator

import (
	"context"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/wire"
)

func TestApprovalWithoutADigestIgnoresALaterProposal(t *testing.T) {
	var proposals []governance.Proposal
	// The validator executes the proposal right after the first query.
	getOverview := func(context.Context, uint64) (*governance.Overview, error) {
		overview := &governance.Overview{Proposals: proposals}
		proposals = []governance.Proposal{{ID: 7}}
		return overview, nil
	}
	_, err := buildApproval(t.Context(), "own", 7, nil, getOverview)
	requireError(t, err, "proposal 7 is not open")
}

// A faulty hospital can take the ID that a script expects, and an operator can mistype one.
func TestApprovalWithoutADigestMustBeUnambiguous(t *testing.T) {
	proposals := []governance.Proposal{
		{ID: 5, Outcome: auditlog.OutcomeExpired}, {ID: 6, Approvers: []string{"own"}}, {ID: 7}, {ID: 8},
	}
	getOverview := func(context.Context, uint64) (*governance.Overview, error) {
		return &governance.Overview{Proposals: proposals}, nil
	}
	requireApproval := func(id uint64, digest *wire.Digest) {
		t.Helper()
		action, err := buildApproval(t.Context(), "own", id, digest, getOverview)
		if err != nil || action.ProposalDigest != governance.FindProposal(proposals, id).ComputeDigest() {
			t.Errorf("action is %+v and error is %v, expected the approval of proposal %d", action, err, id)
		}
	}
	_, err := buildApproval(t.Context(), "own", 7, nil, getOverview)
	requireError(t, err, "proposals [7 8] await")
	requireApproval(7, new(proposals[2].ComputeDigest()))
	requireApproval(6, nil)
	proposals = proposals[:3]
	requireApproval(7, nil)
}
