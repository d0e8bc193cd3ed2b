package mask

import (
	"cmp"
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// keyRangeLength is the number of members in one parallel task of NewUnmasking.
const keyRangeLength = 64

// Unmasking derives the terms that remove every mask from the sum of the credited masked updates. Nearly all its work
// is the seeds of the edges between credited members and dropouts, which it divides into parts: the edges of the
// credited member at a position belong to the part with index position % partCount. It is immutable.
type Unmasking struct {
	graph      *Graph
	isCredited []bool
	secrets    []escrow.Scalar
	partCount  int
	// maskKeys is set at the positions of the dropouts, and dropoutNeighbors at those of the credited members.
	maskKeys         []*publishedScalar
	dropoutNeighbors [][]int
}

// NewUnmasking takes in secrets, by position, the published self-mask seed of a credited member and the mask key of any
// other. partCount is positive.
func (graph *Graph) NewUnmasking(isCredited []bool, secrets []escrow.Scalar, partCount int) (*Unmasking, error) {
	memberCount := len(graph.members)
	if len(isCredited) != memberCount || len(secrets) != memberCount {
		return nil, fmt.Errorf("len(isCredited)=%d and len(secrets)=%d, expected %d",
			len(isCredited), len(secrets), memberCount)
	}
	maskKeys := make([]*publishedScalar, memberCount)
	errs := make([]error, memberCount)
	parallel.ForEachRange(memberCount, keyRangeLength, func(start, end int) {
		for position := start; position < end; position++ {
			if !isCredited[position] {
				_, errs[position] = graph.members[position].DecodeMaskKey(secrets[position])
				maskKeys[position] = newPublishedScalar(secrets[position])
			}
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return &Unmasking{
		graph: graph, isCredited: isCredited, secrets: secrets, partCount: partCount,
		maskKeys: maskKeys, dropoutNeighbors: graph.listDropoutNeighbors(isCredited),
	}, nil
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

// ComputePairSeeds returns the concatenated seeds of the part with partIndex.
func (unmasking *Unmasking) ComputePairSeeds(partIndex int) ([]byte, error) {
	graph := unmasking.graph
	var seeds []byte
	var table doublingTable
	for position := partIndex; position < len(graph.members); position += unmasking.partCount {
		dropouts := unmasking.dropoutNeighbors[position]
		if len(dropouts) == 0 {
			continue
		}
		publicKey, err := graph.members[position].DecodePublicKey()
		if err != nil {
			return nil, err
		}
		table.setPoint(publicKey)
		products := make([]*edwards25519.Point, len(dropouts))
		for index, dropout := range dropouts {
			products[index] = table.multiplyPoint(unmasking.maskKeys[dropout])
		}
		for index, sharedPoint := range encodeSharedPoints(products) {
			term := graph.derivePairTerm(dropouts[index], position, sharedPoint)
			seeds = append(seeds, term.Seed[:]...)
		}
	}
	return seeds, nil
}

// ListTerms returns, for each credited position, the negated self mask and the pair masks that its neighbors
// among the dropouts would have added. pairSeeds holds the result of ComputePairSeeds for each part.
func (unmasking *Unmasking) ListTerms(pairSeeds [][]byte) (terms []prg.Term) {
	graph := unmasking.graph
	for partIndex, seeds := range pairSeeds {
		for position := partIndex; position < len(graph.members); position += unmasking.partCount {
			if !unmasking.isCredited[position] {
				continue
			}
			dropouts := unmasking.dropoutNeighbors[position]
			selfMask := prg.Term{Seed: graph.deriveSelfSeed(position, unmasking.secrets[position]), IsNegative: true}
			terms = append(terms, selfMask)
			workstation := graph.members[position].Workstation
			for _, dropout := range dropouts {
				isNegative := IsPairMaskSubtracted(graph.members[dropout].Workstation, workstation)
				terms = append(terms, prg.Term{Seed: prg.Seed(seeds), IsNegative: isNegative})
				seeds = seeds[len(prg.Seed{}):]
			}
		}
	}
	return terms
}
