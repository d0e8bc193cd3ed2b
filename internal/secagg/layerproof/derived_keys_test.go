package layerproof

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// The derived keys wait in memory from Mask until the upload, which can be the whole submit phase.
func TestFlippedBitInADerivedKeyGivesNoEvidence(t *testing.T) {
	layout := dispersal.NewLayout(1000, 7)
	for layer := range escrow.MaxMaskLayerCount {
		update := make([]uint32, layout.ParameterCount)
		prover := newProver(layout, 0, update)
		terms := requireValue(prover.member.Masks.ListTerms(layer, deriveSecrets(0)))
		terms[2].Seed[5] ^= 1
		prover.masks[layer] = prg.NewMaskSet(terms)
		prover.AddTo(update, 0)
		evidence, err := prover.CreateEvidence(testChallenge, update)
		if !errors.Is(err, ErrMemoryFault) {
			isGuilty := requireValue(judgeLayer(openLayer(prover, requireValue(evidence, err).Statement, layer)))
			t.Errorf("layer %d: the evidence gives isGuilty=%t, expected %v", layer, isGuilty, ErrMemoryFault)
		}
	}
}
