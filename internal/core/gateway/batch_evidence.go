package gateway

import (
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// collectEvidence verifies the evidence of a batch with two mask layers as the validators will, and sets
// manifest.Layers. It returns the positions of the submissions whose evidence is wrong. It runs outside the event loop.
func (encoded *draft) collectEvidence(
	context *round.Context, roster *round.Roster, manifest *protocol.BatchManifest, received []*layerproof.Evidence,
) (evidence *layerproof.BatchEvidence, invalidPositions []int, err error) {
	if !roster.HasTwoLayers() {
		return nil, nil, nil
	}
	batch := context.NewLayerBatch(roster, encoded.commitment)
	evidence = &layerproof.BatchEvidence{Members: make([]layerproof.Evidence, len(batch.Members))}
	for position, given := range received {
		if given != nil {
			evidence.Members[position] = *given
		}
	}
	invalidPositions = batch.FindInvalidProofs(evidence.Members)
	if len(invalidPositions) > 0 {
		return nil, invalidPositions, nil
	}
	evidence.RowSketches = encoded.getProjections().rowSketches
	manifest.Layers = evidence.Summarize()
	if batch.MatchesSum(evidence) {
		return evidence, nil, nil
	}
	err = visitUpdates(context.Layout, encoded.updates, func(position int, values []uint32) {
		if batch.ComputeMaskedSketch(values) != evidence.Members[position].MaskedSketch {
			invalidPositions = append(invalidPositions, position)
		}
	})
	return evidence, invalidPositions, err
}
