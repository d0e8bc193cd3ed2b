package gateway

import (
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// maskedUpdate is a complete upload. It is immutable, so workers may read it. Only this file and Upload.readUpdate know
// where its values are kept.
type maskedUpdate struct {
	digest wire.Digest
	values []uint32
}

// sumUpdates returns the sum of initial, which may be nil, and updates. It runs outside the event loop.
func sumUpdates(layout dispersal.Layout, initial []uint32, updates []*maskedUpdate) []uint32 {
	var vectors [][]uint32
	if initial != nil {
		vectors = append(vectors, initial)
	}
	for _, update := range updates {
		vectors = append(vectors, update.values)
	}
	sum := make([]uint32, layout.ParameterCount)
	field.SumVectors(sum, vectors)
	return sum
}

// computeFingerprint runs outside the event loop.
func (update *maskedUpdate) computeFingerprint(layout dispersal.Layout, challenge wire.Digest) []uint32 {
	return layout.FingerprintVector(challenge, update.values)
}
