package governance

import (
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func TestRollbackNeedsARetainedModelWithItsOwnManifest(t *testing.T) {
	ledger := newTestLedger(t, 4)
	manifest, _ := model.NewFlatModel(77)
	otherManifest, _ := model.NewFlatModel(78)
	target := ModelReference{Round: 5, Model: wire.Digest{1}, Manifest: wire.HashBytes(wire.Encode(manifest))}
	ledger.setRetainedModels([]ModelReference{target})
	valid := NewRollbackChange(target, manifest, model.Optimizer{})

	wrongRound := valid
	wrongRound.Round++
	ledger.requireRefused(0, newProposeAction(wrongRound), "has no retained model")
	wrongManifest := valid
	wrongManifest.Manifest = otherManifest
	if wrongManifest.validateFields() == nil {
		t.Error("a manifest that differs from its digest is valid")
	}
	wrongManifest.ManifestDigest = wire.HashBytes(wire.Encode(otherManifest))
	ledger.requireRefused(0, newProposeAction(wrongManifest), "has no retained model")
	withPolicy := valid
	withPolicy.Settings = map[string]string{"server_optimizer": "fedavg", "privacy": "exact"}
	ledger.requireRefused(0, newProposeAction(withPolicy), "a rollback sets privacy")
	missingManifest := valid
	missingManifest.Manifest = nil
	ledger.requireRefused(0, newProposeAction(missingManifest), "a rollback that carries none")

	ledger.proposeChange(valid, 0, 1, 2)
	second := valid
	second.Settings = map[string]string{"server_optimizer": "fedavgm"}
	ledger.requireRefused(0, newProposeAction(second), "may have only one")
	transition := ledger.finishRound()
	if transition.Replacements[0].Model != target.Model || transition.Membership.Manifest.CountParameters() != 77 {
		t.Errorf("the replacement is %v, expected %v with its manifest", transition.Replacements[0], target)
	}
}
