package node

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// storeManifest makes the current manifest an artifact, so that a retained model keeps its rules after a change.
func (node *Node) storeManifest() {
	encoding := wire.Encode(&node.state.Study.Manifest)
	if digest := wire.HashBytes(encoding); !node.artifacts.Has(digest) {
		node.artifacts.Write(digest, encoding, func() {})
	}
}

// isModelStored reports whether this validator has the file and the optimizer state of retained.
func (node *Node) isModelStored(retained protocol.RetainedModel) bool {
	hasState := retained.OptimizerState == wire.Digest{} || node.artifacts.Has(retained.OptimizerState)
	return hasState && node.artifacts.Has(retained.Digest)
}

// checkRollbackIsStored makes every approval of a rollback come from a validator that can supply its artifacts.
func (node *Node) checkRollbackIsStored(change *governance.Change) error {
	for _, retained := range node.state.Models {
		isTarget := change.Kind == governance.RollBack && retained.GetReference() == change.GetModelReference()
		if isTarget && !node.isModelStored(retained) {
			return fmt.Errorf("the validator has not yet received model %v or its optimizer state from its peers",
				retained.Digest)
		}
	}
	return nil
}

func (source *logSource) AnswerModelList() {
	state := source.node.state
	response := &protocol.Response{}
	for _, retained := range state.Models {
		if retained.Round < source.request.Round {
			continue
		}
		count := len(response.Models)
		if count >= protocol.ModelsPerResponse && retained.Round > response.Models[count-1].Round {
			break
		}
		retained.NormLevels = nil // No client needs them, and they would be most of the response.
		response.Models = append(response.Models, protocol.ListedModel{
			RetainedModel: retained,
			IsPinned:      slices.Contains(state.Study.PinnedModels, retained.Digest),
			IsStored:      source.node.isModelStored(retained),
		})
	}
	source.request.Respond(response)
}
