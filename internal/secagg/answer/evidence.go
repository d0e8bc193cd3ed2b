package answer

import "tavora.example/fedledger/internal/secagg/normproof"

// Evidence is all that is needed to recompute a disputed edge.
type Evidence struct {
	_          struct{} `cbor:",toarray"`
	Dispute    Dispute
	Refutation Refutation
}

// ComputeCommitment verifies the refutation and returns the correct commitment to the edge. It sketches a whole mask,
// so the caller must have bounded Dispute.Subject.ParameterCount.
func (evidence *Evidence) ComputeCommitment() (normproof.Commitment, error) {
	seed, err := evidence.Dispute.VerifyRefutation(&evidence.Refutation)
	if err != nil {
		return normproof.Commitment{}, err
	}
	return evidence.Dispute.Subject.ComputeCommitment(seed), nil
}
