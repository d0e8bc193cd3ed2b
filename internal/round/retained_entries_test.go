package round

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func (ledger *retentionLedger) requireEntry(t *testing.T, expected governance.ModelReference) {
	t.Helper()
	if references := listModelReferences(ledger.Models); !slices.Contains(references, expected) {
		t.Fatalf("round %d retains %v, expected %v among them", ledger.Domain.Round, references, expected)
	}
}

func TestProposedModelStaysRetained(t *testing.T) {
	ledger := newRetentionLedger()
	ledger.publishRounds(2)
	ledger.publishRound(roundDuration, new(governance.NewModelChange(model.NewFlatModel(3))))
	proposed := ledger.getCurrentModel().GetReference()
	for range 2 * roundsPerDay {
		ledger.publishRounds(1)
		ledger.requireEntry(t, proposed)
	}
}

func TestEntryOutlastsALaterOneWithItsDigest(t *testing.T) {
	for _, test := range []struct {
		pins       []wire.Digest
		roundCount int
	}{{nil, 13}, {[]wire.Digest{deriveModel(2)}, 2 * roundsPerDay}} {
		ledger := newRetentionLedger()
		ledger.publishRounds(2)
		trained := ledger.getCurrentModel().GetReference()
		ledger.Membership.PinnedModels = test.pins
		ledger.publishRounds(1)
		replacement := governance.NewModelChange(model.NewFlatModel(3))
		replacement.Model = trained.Model
		ledger.publishRound(roundDuration, &replacement)
		proposed := ledger.getCurrentModel().GetReference()
		ledger.publishRounds(test.roundCount)
		ledger.requireEntry(t, trained)
		ledger.requireEntry(t, proposed)
	}
}

func TestStepsThatKeepTheDigestKeepTheirOwnState(t *testing.T) {
	const roundCount = 40
	ledger := newRetentionLedger()
	ledger.Membership.PinnedModels = []wire.Digest{deriveModel(0)}
	ledger.Membership.Settings.NormLimit = 1
	for range roundCount {
		next := *ledger.Snapshot
		ledger.Result = &auditlog.RoundResult{
			Outcome: auditlog.OutcomePublished, ModelDigest: next.Model, IsModelApplied: true,
			OptimizerStateDigest: deriveModel(next.Domain.Round),
		}
		next.Domain.Round++
		ledger.carryStudy(&next, 0, nil)
		ledger.openRound(&next)
	}
	if expected := 1 + ledger.Membership.Settings.RetainedRounds; len(ledger.Models) != expected {
		t.Fatalf("%d entries are retained, expected %d", len(ledger.Models), expected)
	}
	for _, retained := range ledger.Models[1:] {
		if retained.AppliedRoundCount != retained.Round || retained.OptimizerState != deriveModel(retained.Round) {
			t.Errorf("the entry is %+v, expected the count and the optimizer state of its round", retained)
		}
	}
}
