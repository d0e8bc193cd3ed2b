package mask

import (
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// ListMaskTerms returns the terms that the member at position adds to its update: its self mask and one pair mask
// for each neighbor. It is constant-time in secrets.
func (graph *Graph) ListMaskTerms(position int, secrets escrow.Secrets) ([]prg.Term, error) {
	if position < 0 || position >= len(graph.members) {
		return nil, fmt.Errorf("position=%d is outside the roster of %d members", position, len(graph.members))
	}
	maskKey, err := graph.members[position].DecodeMaskKey(secrets.MaskKey)
	if err != nil {
		return nil, err
	}
	terms := []prg.Term{{Seed: graph.deriveSelfSeed(position, secrets.SelfMaskSeed)}}
	for _, neighbor := range graph.ListNeighbors(position) {
		sharedPoint, isValid := graph.members[neighbor].MaskPublicKey.ComputeSharedPoint(maskKey)
		if !isValid {
			return nil, graph.members[neighbor].newPublicKeyError()
		}
		terms = append(terms, graph.derivePairTerm(position, neighbor, sharedPoint))
	}
	return terms, nil
}

func (graph *Graph) deriveSelfSeed(position int, selfMaskSeed escrow.Scalar) prg.Seed {
	return prg.Seed(graph.context.Domain.Hash("self-mask", graph.context.Roster, graph.context.Model,
		graph.members[position].Workstation, selfMaskSeed))
}

func (graph *Graph) derivePairTerm(position, neighbor int, sharedPoint escrow.SharedPoint) prg.Term {
	members := graph.members
	return graph.context.hashPairTerm(members[position].Workstation, members[neighbor].Workstation, sharedPoint)
}

func (member Member) newPublicKeyError() error {
	return fmt.Errorf("workstation=%d: mask public key %x is the identity or not on the curve",
		member.Workstation, member.MaskPublicKey)
}

// DecodePublicKey returns the member's mask public key, which is never the identity.
func (member Member) DecodePublicKey() (*edwards25519.Point, error) {
	point, err := member.MaskPublicKey.Decode()
	if err != nil || escrow.IsIdentity(point) {
		return nil, member.newPublicKeyError()
	}
	return point, nil
}

// DecodeMaskKey also checks the key against the roster, because a wrong key would silently corrupt the aggregate.
func (member Member) DecodeMaskKey(encoding escrow.Scalar) (*edwards25519.Scalar, error) {
	publicKey, err := member.DecodePublicKey()
	if err != nil {
		return nil, err
	}
	key, err := encoding.Decode()
	if err != nil || new(edwards25519.Point).ScalarBaseMult(key).Equal(publicKey) != 1 {
		return nil, fmt.Errorf("workstation=%d: mask key does not match public key %x on the roster",
			member.Workstation, member.MaskPublicKey)
	}
	return key, nil
}
