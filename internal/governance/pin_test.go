package governance

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/wire"
)

func TestOnlyAQuorumPinsARetainedModel(t *testing.T) {
	ledger := newTestLedger(t, 4)
	retained := []wire.Digest{{1}, {2}}
	ledger.setRetainedModels([]ModelReference{{Model: retained[0]}, {Model: retained[1]}})
	ledger.requireRefused(0, newProposeAction(Change{Kind: PinModel, Model: wire.Digest{3}}), "is not retained")
	ledger.proposeChange(Change{Kind: PinModel, Model: retained[0]}, 0, 1, 2)
	ledger.requireRefused(0, newProposeAction(Change{Kind: PinModel, Model: retained[1]}), "may have only one")
	ledger.proposeChange(Change{Kind: PinModel, Model: retained[1]}, 1, 2)
	transition := ledger.finishRound()
	pinned, proposed := transition.Membership.PinnedModels, transition.State.ListProposedPins()
	if !slices.Equal(pinned, retained[:1]) || !slices.Equal(proposed, retained[1:]) {
		t.Errorf("%v are pinned and %v proposed, expected one of %v each", pinned, proposed, retained)
	}
	ledger.proposeChange(Change{Kind: UnpinModel, Model: retained[0]}, 0, 1, 2)
	if pinned := ledger.finishRound().Membership.PinnedModels; len(pinned) > 0 {
		t.Errorf("%v are pinned, expected none", pinned)
	}
}
