package governance

import (
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func fitsProposal(manifest *model.Manifest) bool {
	return len(wire.Encode(manifest)) <= MaxManifestBytes
}

// carryLargeManifest sets transition.State.LargeManifest.
func (executor *Executor) carryLargeManifest(transition *Transition) {
	transition.State.LargeManifest = executor.state.LargeManifest
	if transition.Replacement != nil && !executor.isProtocol3 && !fitsProposal(&executor.current.Manifest) {
		transition.State.LargeManifest = new(executor.current.Manifest)
	}
}

// attachLargeManifest returns change, or a copy with State.LargeManifest if change is a rollback to that manifest.
func (executor *Executor) attachLargeManifest(change *Change) *Change {
	manifest := executor.state.LargeManifest
	if manifest == nil || change.Kind != RollBack || change.Manifest != nil ||
		wire.HashBytes(wire.Encode(manifest)) != change.ManifestDigest {
		return change
	}
	attached := *change
	attached.Manifest = manifest
	return &attached
}
