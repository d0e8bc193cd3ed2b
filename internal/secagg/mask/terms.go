package mask

import (
	"cmp"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/curve"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// unmaskRangeLength is the number of members or edges in one parallel task, about a millisecond of work.
const unmaskRangeLength = 64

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
	var edges []directedEdge
	for _, neighbor := range graph.ListNeighbors(position) {
		edges = append(edges, directedEdge{position, neighbor, maskKey})
	}
	terms := make([]prg.Term, 1+len(edges))
	terms[0].Seed = graph.deriveSelfSeed(position, secrets.SelfMaskSeed)
	err = graph.derivePairTerms(terms[1:], edges)
	if err != nil {
		return nil, err
	}
	return terms, nil
}

// ListUnmaskTerms returns the terms to add to the sum of the credited masked updates to remove every mask.
// secrets holds, by position, the published self-mask seed of a credited member and the mask key of any other.
func (graph *Graph) ListUnmaskTerms(isCredited []bool, secrets []escrow.Scalar) ([]prg.Term, error) {
	terms, err := graph.ListUnmaskTermsByMember(isCredited, secrets)
	return slices.Concat(terms...), err
}

// ListUnmaskTermsByMember splits the result of ListUnmaskTerms by the position whose masked update each term is in.
func (graph *Graph) ListUnmaskTermsByMember(isCredited []bool, secrets []escrow.Scalar) ([][]prg.Term, error) {
	memberCount := len(graph.members)
	if len(isCredited) != memberCount || len(secrets) != memberCount {
		return nil, fmt.Errorf("len(isCredited)=%d and len(secrets)=%d, expected %d",
			len(isCredited), len(secrets), memberCount)
	}
	maskKeys := make([]*edwards25519.Scalar, memberCount)
	terms := make([][]prg.Term, memberCount)
	errs := make([]error, memberCount)
	parallel.ForEachRange(memberCount, unmaskRangeLength, func(start, end int) {
		for index := start; index < end; index++ {
			if isCredited[index] {
				terms[index] = []prg.Term{{Seed: graph.deriveSelfSeed(index, secrets[index]), IsNegative: true}}
			} else {
				maskKeys[index], errs[index] = graph.members[index].DecodeMaskKey(secrets[index])
			}
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	// A credited member's pair mask cancels against the term that the dropout would have added.
	edges := graph.listDropoutEdges(maskKeys)
	pairTerms := make([]prg.Term, len(edges))
	errs = make([]error, len(edges)/unmaskRangeLength+1)
	parallel.ForEachRange(len(edges), unmaskRangeLength, func(start, end int) {
		errs[start/unmaskRangeLength] = graph.derivePairTerms(pairTerms[start:end], edges[start:end])
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	for index, edge := range edges {
		terms[edge.neighbor] = append(terms[edge.neighbor], pairTerms[index])
	}
	return terms, nil
}

// directedEdge joins two roster indexes. maskKey is that of owner.
type directedEdge struct {
	owner, neighbor int
	maskKey         *edwards25519.Scalar
}

// listDropoutEdges returns the edges from the dropouts, which have an element in maskKeys, to the credited members.
func (graph *Graph) listDropoutEdges(maskKeys []*edwards25519.Scalar) []directedEdge {
	var edges []directedEdge
	graph.visitEdges(func(first, second int) {
		if maskKeys[first] != nil && maskKeys[second] == nil {
			edges = append(edges, directedEdge{first, second, maskKeys[first]})
		} else if maskKeys[second] != nil && maskKeys[first] == nil {
			edges = append(edges, directedEdge{second, first, maskKeys[second]})
		}
	})
	return edges
}

func (graph *Graph) deriveSelfSeed(position int, selfMaskSeed escrow.Scalar) prg.Seed {
	return prg.Seed(graph.context.Domain.Hash("self-mask", graph.context.Roster, graph.context.Model,
		graph.members[position].Workstation, selfMaskSeed))
}

// derivePairTerms sets terms[i] to the term of the owner of edges[i].
func (graph *Graph) derivePairTerms(terms []prg.Term, edges []directedEdge) error {
	maskKeys := make([]edwards25519.Scalar, len(edges))
	publicKeys := make([]curve.Encoding, len(edges))
	for index, edge := range edges {
		maskKeys[index] = *edge.maskKey
		publicKeys[index] = graph.members[edge.neighbor].MaskPublicKey
	}
	for index, sharedPoint := range curve.MultiplyPoints(maskKeys, publicKeys) {
		owner, neighbor := graph.members[edges[index].owner], graph.members[edges[index].neighbor]
		// No mask key is zero, so only the public key can be at fault.
		if sharedPoint == curve.Identity {
			return neighbor.newPublicKeyError()
		}
		terms[index] = graph.context.hashPairTerm(owner.Workstation, neighbor.Workstation, sharedPoint[:])
	}
	return nil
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
