package governance

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// newLedgerWithLargeManifest returns a ledger whose founding manifest exceeds MaxManifestBytes.
func newLedgerWithLargeManifest(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	manifest := &ledger.members.Manifest
	for index := range 3000 {
		tensor := manifest.Tensors[0]
		tensor.Name += fmt.Sprintf(".%060d", index)
		manifest.Tensors = append(manifest.Tensors, tensor)
	}
	if err := manifest.Validate(); err != nil || fitsProposal(manifest) {
		t.Fatalf("the manifest has the error %v, expected a valid one above MaxManifestBytes", err)
	}
	return ledger
}

func (ledger *testLedger) replaceWithFlatModel(parameterCount int) {
	manifest, file := model.NewFlatModel(parameterCount)
	ledger.applyChange(Change{
		Kind: SetModel, Model: wire.HashBytes(file),
		Manifest: manifest, ManifestDigest: wire.HashBytes(wire.Encode(manifest)),
	}, false)
}

func TestRollbackRestoresAReplacedManifestThatFitsNoProposal(t *testing.T) {
	ledger := newLedgerWithLargeManifest(t)
	manifest := ledger.members.Manifest
	target := ModelReference{Model: wire.Digest{1}, Manifest: wire.HashBytes(wire.Encode(&manifest))}
	other := ModelReference{Model: wire.Digest{2}, Manifest: wire.Digest{3}}
	for range 2 {
		ledger.replaceWithFlatModel(5)
		ledger.finishRound()
		ledger.replaceWithFlatModel(6)
		ledger.setRetainedModels([]ModelReference{target, other})
		ledger.requireRefused(0, newProposeAction(NewRollbackChange(other, &manifest, model.Optimizer{})),
			"a rollback that carries none")
		ledger.applyChange(NewRollbackChange(target, &manifest, model.Optimizer{}), false)
		if actual := wire.HashBytes(wire.Encode(&ledger.members.Manifest)); actual != target.Manifest {
			t.Fatalf("the manifest is %v after the rollback, expected %v", actual, target.Manifest)
		}
	}
}

func TestSnapshotOfProtocol3KeepsNoReplacedManifest(t *testing.T) {
	ledger := newLedgerWithLargeManifest(t)
	ledger.executor.UseProtocol3Rules()
	ledger.replaceWithFlatModel(5)
	if ledger.state.LargeManifest != nil {
		t.Error("LargeManifest is set, which changes the digest of a snapshot of protocol 3")
	}
}

func TestRollbackRestoresAFoundingManifestThatProtocol3Replaced(t *testing.T) {
	ledger := newLedgerWithLargeManifest(t)
	manifest := ledger.members.Manifest
	target := ModelReference{Model: wire.Digest{1}, Manifest: wire.HashBytes(wire.Encode(&manifest))}
	rollback := NewRollbackChange(target, &manifest, model.Optimizer{})
	ledger.executor.UseProtocol3Rules()
	ledger.replaceWithFlatModel(5)
	prepareRound := func() {
		ledger.setRetainedModels([]ModelReference{target})
		ledger.executor.SetFoundingManifest(&manifest)
	}
	prepareRound()
	ledger.executor.UseProtocol3Rules()
	ledger.requireRefused(0, newProposeAction(rollback), "a rollback that carries none")
	ledger.finishRound()
	prepareRound()
	ledger.applyChange(rollback, false)
	if actual := wire.HashBytes(wire.Encode(&ledger.members.Manifest)); actual != target.Manifest {
		t.Errorf("the manifest is %v after the rollback, expected %v", actual, target.Manifest)
	}
}
