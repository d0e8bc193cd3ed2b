package governance

import (
	"cmp"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func fitsProposal(manifest *model.Manifest) bool {
	return len(wire.Encode(manifest)) <= MaxManifestBytes
}

// SetFoundingManifest states the manifest of the genesis file, which the ledger ID fixes. State.LargeManifest lacks it
// if a protocol before 4 has replaced it.
func (executor *Executor) SetFoundingManifest(manifest *model.Manifest) {
	executor.foundingManifest = manifest
}

// carryLargeManifest sets transition.State.LargeManifest.
func (executor *Executor) carryLargeManifest(transition *Transition) {
	transition.State.LargeManifest = executor.state.LargeManifest
	if transition.Replacements[0] != nil && !executor.isProtocol3 && !fitsProposal(&executor.current.Manifest) {
		transition.State.LargeManifest = new(executor.current.Manifest)
	}
}

// attachLargeManifest returns change, or a copy with the founding manifest if change is a rollback to that manifest.
func (executor *Executor) attachLargeManifest(change *Change) *Change {
	manifest := cmp.Or(executor.state.LargeManifest, executor.foundingManifest)
	if manifest == nil || change.Kind != RollBack || change.Manifest != nil ||
		wire.HashBytes(wire.Encode(manifest)) != change.ManifestDigest {
		return change
	}
	attached := *change
	attached.Manifest = manifest
	return &attached
}
