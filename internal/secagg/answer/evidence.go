// Package answer verifies the refutations in a log of format 2, in which workstations answered investigations.
// Both ends of an edge committed to its sketch. If they differed, a refutation opened that edge.
package answer

import (
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/wire"
)

// Subject is what all answers of one investigation share.
type Subject struct {
	Masks mask.Context
	// Seed expands to the sketch matrix.
	Seed           wire.Digest
	ParameterCount int
}

// Evidence is all that is needed to recompute a disputed edge.
type Evidence struct {
	_          struct{} `cbor:",toarray"`
	Dispute    Dispute
	Refutation Refutation
}

// ComputeCommitment verifies the refutation and returns the correct commitment to the edge. It sketches a whole mask,
// so the caller must have bounded Dispute.Subject.ParameterCount.
func (evidence *Evidence) ComputeCommitment() (normproof.Commitment, error) {
	seed, err := evidence.Dispute.verifyRefutation(&evidence.Refutation)
	if err != nil {
		return normproof.Commitment{}, err
	}
	return evidence.Dispute.Subject.computeCommitment(seed), nil
}
