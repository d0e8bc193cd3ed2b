package mask

import (
	"cmp"
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// unmaskRangeLength is the number of members in one parallel task, about a millisecond of work at 5% dropouts.
const unmaskRangeLength = 16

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

// ListUnmaskTermsByMember returns the terms to add to the sum of the credited masked updates to remove every mask, by
// the position whose masked update each term is in. secrets holds, by position, the published self-mask seed of a
// credited member and the mask key of any other.
func (graph *Graph) ListUnmaskTermsByMember(isCredited []bool, secrets []escrow.Scalar) ([][]prg.Term, error) {
	memberCount := len(graph.members)
	if len(isCredited) != memberCount || len(secrets) != memberCount {
		return nil, fmt.Errorf("len(isCredited)=%d and len(secrets)=%d, expected %d",
			len(isCredited), len(secrets), memberCount)
	}
	maskKeys := make([]*publishedScalar, memberCount)
	errs := make([]error, memberCount)
	visitMembers := func(expectedIsCredited bool, visit func(position int) error) error {
		parallel.ForEachRange(memberCount, unmaskRangeLength, func(start, end int) {
			for position := start; position < end; position++ {
				if isCredited[position] == expectedIsCredited {
					errs[position] = visit(position)
				}
			}
		})
		return cmp.Or(errs...)
	}
	if err := visitMembers(false, func(position int) error {
		if _, err := graph.members[position].DecodeMaskKey(secrets[position]); err != nil {
			return err
		}
		maskKeys[position] = newPublishedScalar(secrets[position])
		return nil
	}); err != nil {
		return nil, err
	}
	dropouts := graph.listDropoutNeighbors(isCredited)
	terms := make([][]prg.Term, memberCount)
	if err := visitMembers(true, func(position int) (err error) {
		terms[position], err = graph.listMemberUnmaskTerms(position, secrets[position], dropouts[position], maskKeys)
		return err
	}); err != nil {
		return nil, err
	}
	return terms, nil
}

// listDropoutNeighbors returns, for each credited position, its neighbors that are not credited.
func (graph *Graph) listDropoutNeighbors(isCredited []bool) [][]int {
	dropouts := make([][]int, len(graph.members))
	graph.visitEdges(func(first, second int) {
		if isCredited[first] && !isCredited[second] {
			dropouts[first] = append(dropouts[first], second)
		} else if isCredited[second] && !isCredited[first] {
			dropouts[second] = append(dropouts[second], first)
		}
	})
	return dropouts
}

// listMemberUnmaskTerms returns the negated self mask of a credited member and the pair masks that its
// neighbors in dropouts would have added.
func (graph *Graph) listMemberUnmaskTerms(
	position int, selfMaskSeed escrow.Scalar, dropouts []int, maskKeys []*publishedScalar,
) ([]prg.Term, error) {
	terms := []prg.Term{{Seed: graph.deriveSelfSeed(position, selfMaskSeed), IsNegative: true}}
	if len(dropouts) == 0 {
		return terms, nil
	}
	publicKey, err := graph.members[position].DecodePublicKey()
	if err != nil {
		return nil, err
	}
	var table doublingTable
	table.setPoint(publicKey)
	products := make([]*edwards25519.Point, len(dropouts))
	for index, dropout := range dropouts {
		products[index] = table.multiplyPoint(maskKeys[dropout])
	}
	for index, sharedPoint := range encodeSharedPoints(products) {
		terms = append(terms, graph.derivePairTerm(dropouts[index], position, sharedPoint))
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
