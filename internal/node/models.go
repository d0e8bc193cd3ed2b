package node

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// storeDerivedArtifacts stores what follows from the state: each current manifest, so that a retained model keeps its
// rules after a change, and the first model of a query, which nobody has uploaded if a lead has created it.
func (node *Node) storeDerivedArtifacts() {
	snapshot := node.state.Snapshot
	for _, view := range snapshot.ListStudies() {
		manifest := &view.Membership.Manifest
		models := snapshot.ListStudyModels(view.Membership.GetID())
		node.storeIfMissing(models[len(models)-1].Manifest, func() []byte { return wire.Encode(manifest) })
		if view.Membership.GetQuery() != nil && len(models) == 1 {
			node.storeIfMissing(view.Model, manifest.NewZeroFile)
		}
	}
}

// storeIfMissing stores the result of build, unless the artifact with digest is stored.
func (node *Node) storeIfMissing(digest wire.Digest, build func() []byte) {
	if !node.artifacts.Has(digest) && !node.artifacts.IsWriting(digest) {
		content := build()
		node.artifacts.Write(wire.HashBytes(content), content, func() {})
	}
}

// isModelStored reports whether this validator has the file and the optimizer state of retained.
func (node *Node) isModelStored(retained protocol.RetainedModel) bool {
	hasState := retained.OptimizerState == wire.Digest{} || node.artifacts.Has(retained.OptimizerState)
	return hasState && node.artifacts.Has(retained.Digest)
}

// checkRollbackIsStored makes every approval of a rollback come from a validator that can supply its artifacts.
func (node *Node) checkRollbackIsStored(change *governance.Change) error {
	for _, retained := range node.state.Snapshot.ListStudyModels(change.Study) {
		isTarget := change.Kind == governance.RollBack && retained.GetReference() == change.GetModelReference()
		if isTarget && !node.isModelStored(retained) {
			return fmt.Errorf("the validator has not yet received model %v or its optimizer state from its peers",
				retained.Digest)
		}
	}
	return nil
}

func (source *logSource) AnswerModelList() {
	snapshot := source.node.state.Snapshot
	id := source.request.Study
	response := &protocol.Response{}
	for _, retained := range snapshot.ListStudyModels(id) {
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
			IsPinned:      slices.Contains(snapshot.Membership.GetStudy(id).PinnedModels, retained.Digest),
			IsStored:      source.node.isModelStored(retained),
		})
	}
	source.request.Respond(response)
}
