package operator

import (
	"context"
	"testing"

	"tavora.example/fedledger/internal/governance"
)

func TestApprovalWithoutADigestIgnoresALaterProposal(t *testing.T) {
	var proposals []governance.Proposal
	// The validator executes the proposal right after the first query.
	getOverview := func(context.Context, uint64) (*governance.Overview, error) {
		overview := &governance.Overview{Proposals: proposals}
		proposals = []governance.Proposal{{ID: 7}}
		return overview, nil
	}
	_, err := buildApproval(t.Context(), 7, nil, getOverview)
	requireError(t, err, "proposal 7 is not open")
}
