package aggregator

import "tavora.example/fedledger/internal/wire"

// inputArtifact is an artifact of the previous round that the result depends on.
type inputArtifact struct {
	data      []byte
	isLoading bool
}

// loadInputs starts to read the round's model and optimizer state, and reports whether both are in memory.
func (aggregator *Aggregator) loadInputs() (isLoaded bool) {
	snapshot := aggregator.State.Snapshot
	hasModel := aggregator.loadInput(&aggregator.model, snapshot.Model)
	if snapshot.OptimizerState == (wire.Digest{}) {
		return hasModel
	}
	hasState := aggregator.loadInput(&aggregator.optimizerState, snapshot.OptimizerState)
	return hasModel && hasState
}

func (aggregator *Aggregator) loadInput(input *inputArtifact, digest wire.Digest) (isLoaded bool) {
	if input.data == nil && !input.isLoading && aggregator.Artifacts.Has(digest) {
		input.isLoading = true
		endJob := aggregator.beginJob()
		aggregator.Artifacts.Read(digest, func(data []byte) {
			*input = inputArtifact{data: data}
			endJob()
		})
	}
	return input.data != nil
}
