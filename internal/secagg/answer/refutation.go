package answer

import (
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// Dispute is an edge whose ends have made different commitments. Member answered later, and must open it.
type Dispute struct {
	Subject  Subject
	Member   mask.Member
	Neighbor mask.Member
}

// Refutation reveals the Diffie-Hellman value of a Dispute, and with it that edge's mask.
type Refutation struct {
	_           struct{} `cbor:",toarray"`
	SharedPoint escrow.Point
	Proof       []byte
}

// CreateRefutation opens the edge. The workstation must have verified that the ledger records the dispute: only then
// is the neighbor faulty, and the mask known to the adversary already.
func (dispute *Dispute) CreateRefutation(maskKey escrow.Scalar) (*Refutation, error) {
	key, err := dispute.Member.DecodeMaskKey(maskKey)
	if err != nil {
		return nil, err
	}
	neighborKey, err := dispute.Neighbor.DecodePublicKey()
	if err != nil {
		return nil, err
	}
	sharedPoint := new(edwards25519.Point).ScalarMult(key, neighborKey)
	return &Refutation{
		SharedPoint: escrow.EncodePoint(sharedPoint),
		Proof:       proveKey(dispute.computeDigest(), key, relation{neighborKey, sharedPoint}),
	}, nil
}

// VerifyRefutation returns the seed of the edge's mask. refutation is untrusted.
func (dispute *Dispute) VerifyRefutation(refutation *Refutation) (prg.Seed, error) {
	publicKey, err := dispute.Member.DecodePublicKey()
	if err != nil {
		return prg.Seed{}, err
	}
	neighborKey, err := dispute.Neighbor.DecodePublicKey()
	if err != nil {
		return prg.Seed{}, err
	}
	workstation := dispute.Member.Workstation
	neighbor := dispute.Neighbor.Workstation
	// Decode removes any component of small order, which would pass the proof and give another seed.
	sharedPoint, err := refutation.SharedPoint.Decode()
	digest := dispute.computeDigest()
	if err != nil || !verifyKeyProof(digest, refutation.Proof, publicKey, relation{neighborKey, sharedPoint}) {
		return prg.Seed{}, fmt.Errorf("workstation %d has not proven its shared point with %d", workstation, neighbor)
	}
	return dispute.Subject.Masks.DerivePairTerm(workstation, neighbor, sharedPoint).Seed, nil
}

func (dispute *Dispute) computeDigest() wire.Digest {
	return dispute.Subject.Masks.Domain.Hash("dispute", dispute)
}

// ComputeCommitment returns the correct commitment to the edge whose mask has seed. It sketches that whole mask.
func (subject Subject) ComputeCommitment(seed prg.Seed) normproof.Commitment {
	openings, _ := subject.sketchEdges([]prg.Term{{Seed: seed}})
	return openings[0].ComputeCommitment()
}

// RefutationLength is the number of bytes that AppendTo appends.
const RefutationLength = len(escrow.Point{}) + keyProofLength

// AppendTo appends the fixed-width form of refutation to data.
func (refutation *Refutation) AppendTo(data []byte) []byte {
	return append(append(data, refutation.SharedPoint[:]...), refutation.Proof...)
}

// GetRefutation returns the element at index of the refutations that AppendTo has written to data.
func GetRefutation(data []byte, index int) Refutation {
	data = data[index*RefutationLength:][:RefutationLength]
	return Refutation{SharedPoint: escrow.Point(data), Proof: data[len(escrow.Point{}):]}
}
