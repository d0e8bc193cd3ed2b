package round

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestReplacementsFollowTheRetainedModelsAndTheAppliedProposals(t *testing.T) {
	first, proposed := wire.Digest{1}, wire.Digest{2}
	models := []protocol.RetainedModel{
		{Round: 0, Digest: first, IsRestored: true},
		{Round: 1, Digest: wire.Digest{3}, IsTrained: true, IsReplaced: true},
		{Round: 2, Digest: proposed, IsReplaced: true},
		{Round: 3, Digest: first, IsReplaced: true, IsRestored: true},
		{Round: 4, Digest: first, IsReplaced: true},
		{Round: 9, Digest: first},
		{Round: 10, Digest: wire.Digest{4}, IsTrained: true},
	}
	snapshot := &Snapshot{}
	addProposal := func(roundNumber uint64, outcome string, change governance.Change) {
		snapshot.Governance.Closed = append(snapshot.Governance.Closed,
			governance.Proposal{Motion: governance.Motion{Change: change}, Outcome: outcome, Round: roundNumber})
	}
	addProposal(2, auditlog.OutcomeApplied, governance.Change{Kind: governance.SetModel})
	addProposal(3, auditlog.OutcomeExpired, governance.Change{Kind: governance.SetModel})
	addProposal(4, auditlog.OutcomeApplied, governance.Change{Kind: governance.RollBack, Round: 0})
	addProposal(9, auditlog.OutcomeApplied, governance.Change{Kind: governance.SetModel, Study: 1})
	expected := []protocol.ModelReplacement{
		{Round: 2}, {Round: 3, IsRollback: true}, {Round: 4, IsRollback: true},
		{Round: 9, IsRollback: true, RestoredRound: 3},
	}
	if actual := snapshot.listReplacements(0, models); !slices.Equal(actual, expected) {
		t.Errorf("the replacements are %+v, expected %+v", actual, expected)
	}
}
