// Package layerproof holds the evidence that a workstation gives before its receipt in a round with two mask layers.
//
// The masked update is y = x + M⁰ + M¹. A member commits to the sketch of each layer, and proves in zero knowledge that
// the sketch of y without those is within its budget. An oversized x therefore needs a false commitment. Either layer
// alone hides x, so the validators can afterwards open one of them and recompute its commitment, with no help from the
// workstation. The package has no I/O or clock.
package layerproof

import (
	"fmt"
	"slices"
	"sync/atomic"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// Member holds all public values on which the evidence of one workstation depends, apart from the batch challenge.
type Member struct {
	Masks              mask.Neighborhood
	SelfMaskCommitment escrow.Point
	Layout             dispersal.Layout
	Budget             uint64
}

// ComputeDigest returns Statement.MemberDigest.
func (member *Member) ComputeDigest() wire.Digest {
	return member.Masks.Context.Domain.Hash("layer-member", member)
}

// Statement is the part of the evidence that the workstation signs and the ledger orders.
type Statement struct {
	// MemberDigest keeps even a quorum from convicting a workstation with false neighbors.
	MemberDigest wire.Digest
	Commitments  [escrow.MaxMaskLayerCount]normproof.Commitment
}

const statementLength = len(wire.Digest{}) + escrow.MaxMaskLayerCount*len(normproof.Commitment{})

// MarshalBinary implements encoding.BinaryMarshaler.
func (statement Statement) MarshalBinary() ([]byte, error) {
	return slices.Concat(statement.MemberDigest[:], statement.Commitments[0][:], statement.Commitments[1][:]), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (statement *Statement) UnmarshalBinary(data []byte) error {
	if len(data) != statementLength {
		return fmt.Errorf("layer statement has %d bytes, expected %d", len(data), statementLength)
	}
	data = data[copy(statement.MemberDigest[:], data):]
	data = data[copy(statement.Commitments[0][:], data):]
	copy(statement.Commitments[1][:], data)
	return nil
}

// ExtendBinding returns the batch binding of a contribution with statement, from the one that covers its fingerprint.
func (statement *Statement) ExtendBinding(domain wire.Domain, challenge, fingerprintBinding wire.Digest) wire.Digest {
	return domain.Hash("layer-binding", challenge, fingerprintBinding, statement)
}

// checkSecrets compares the secrets of layer with their public commitments.
func (member *Member) checkSecrets(layer int, secrets *escrow.Secrets) error {
	own := member.Masks.Layers[layer][0]
	if !own.MaskPublicKey.IsCommitmentTo(secrets[escrow.SelectMaskKey(layer)]) ||
		!member.SelfMaskCommitment.IsCommitmentTo(secrets[escrow.SelfMaskSeed]) {
		return fmt.Errorf("workstation=%d: the secrets of layer %d do not match the roster", own.Workstation, layer)
	}
	return nil
}

// newOpening blinds with both the layer's key and the self-mask seed. The validators learn both keys of a dropout and
// the seed of a credited member, and either alone would reveal the sketch of that member's update.
func newOpening(
	challenge wire.Digest, layer int, secrets *escrow.Secrets, layerSketch normproof.Sketch,
) normproof.Opening {
	maskKey := secrets[escrow.SelectMaskKey(layer)]
	seed := wire.Domain{}.Hash("layer-blinding", challenge, layer, maskKey, secrets[escrow.SelfMaskSeed])
	return normproof.Opening{Sketch: layerSketch, BlindingSeed: seed}
}

// OpenedLayer is one layer of a credited member with its secrets. It suffices to judge the member's commitment.
type OpenedLayer struct {
	Member    Member
	Statement Statement
	// Challenge and FingerprintBinding are the arguments of Statement.ExtendBinding.
	Challenge, FingerprintBinding wire.Digest
	Layer                         int
	MaskKey, SelfMaskSeed         escrow.Scalar
}

// IsCommitmentFalse expands the layer in buffer, which has Layout.ParameterCount elements. An error says that opened is
// inconsistent, and proves nothing about the member. Once isCanceled is set, the result is undefined.
func (opened *OpenedLayer) IsCommitmentFalse(buffer []uint32, isCanceled *atomic.Bool) (bool, error) {
	member := &opened.Member
	layer := opened.Layer
	layers := member.Masks.Layers
	if len(layers) != escrow.MaxMaskLayerCount || layer < 0 || layer >= len(layers) || len(layers[layer]) == 0 {
		return false, fmt.Errorf("the member has no layer %d", layer)
	}
	if digest := member.ComputeDigest(); digest != opened.Statement.MemberDigest {
		return false, fmt.Errorf("the member has digest %s, expected %s", digest, opened.Statement.MemberDigest)
	}
	secrets := &escrow.Secrets{escrow.SelfMaskSeed: opened.SelfMaskSeed}
	secrets[escrow.SelectMaskKey(layer)] = opened.MaskKey
	if err := member.checkSecrets(layer, secrets); err != nil {
		return false, err
	}
	terms, err := member.Masks.ListTerms(layer, secrets)
	if err != nil {
		return false, err
	}
	clear(buffer)
	prg.NewMaskSet(terms).AddToParallel(buffer, 0, isCanceled)
	projection := projection{member.Layout, opened.Challenge}
	opening := newOpening(opened.Challenge, layer, secrets, projection.computeSketches(projection.listRows(buffer))[0])
	return opening.ComputeCommitment() != opened.Statement.Commitments[layer], nil
}
