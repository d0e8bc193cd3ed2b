package answer

import (
	"fmt"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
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

// verifyRefutation returns the seed of the edge's mask. refutation is untrusted.
func (dispute *Dispute) verifyRefutation(refutation *Refutation) (prg.Seed, error) {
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

// computeCommitment returns the correct commitment to the edge whose mask has seed. It sketches that whole mask.
func (subject Subject) computeCommitment(seed prg.Seed) normproof.Commitment {
	sources := []sketch.Source{prg.NewMaskSet([]prg.Term{{Seed: seed}}).AddTo}
	edgeSketch := sketch.NewMatrix(subject.Seed).ComputeSketches(sources, 0, subject.ParameterCount)[0]
	opening := normproof.Opening{BlindingSeed: subject.Masks.Domain.Hash("edge-blinding", subject.Seed, seed[:])}
	// The sketches of format 2 were half as long, and trailing zeros do not change a commitment.
	copy(opening.Sketch[:], edgeSketch[:])
	return opening.ComputeCommitment()
}
