package mask

import (
	"cmp"
	"fmt"
	"slices"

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
	// maskKeys holds the key of each layer at the positions of the dropouts. dropoutNeighbors is set at all others.
	maskKeys         [][]*publishedScalar
	dropoutNeighbors [][]int
}

// SecretReference names one secret of the member at Position.
type SecretReference struct {
	Position int
	Secret   escrow.Secret
}

// ListPublishedSecrets returns the secrets that unmask the sum: the self-mask seed of each credited member, and all
// mask keys of each other one. The element at each position is of that member, and the second keys follow those.
func (graph *Graph) ListPublishedSecrets(isCredited []bool) []SecretReference {
	references := make([]SecretReference, len(isCredited))
	for position := range isCredited {
		if isCredited[position] {
			references[position] = SecretReference{position, escrow.SelfMaskSeed}
			continue
		}
		references[position] = SecretReference{position, escrow.MaskKey}
		if graph.countLayers() > 1 {
			references = append(references, SecretReference{position, escrow.SecondMaskKey})
		}
	}
	return references
}

// NewUnmasking takes the secrets that ListPublishedSecrets names. partCount is positive.
func (graph *Graph) NewUnmasking(isCredited []bool, secrets []escrow.Scalar, partCount int) (*Unmasking, error) {
	references := graph.ListPublishedSecrets(isCredited)
	if len(isCredited) != len(graph.members) || len(secrets) != len(references) {
		return nil, fmt.Errorf("len(isCredited)=%d and len(secrets)=%d, expected %d and %d",
			len(isCredited), len(secrets), len(graph.members), len(references))
	}
	keysByPosition := make([][]escrow.Scalar, len(isCredited))
	for index, reference := range references {
		if reference.Secret != escrow.SelfMaskSeed {
			keysByPosition[reference.Position] = append(keysByPosition[reference.Position], secrets[index])
		}
	}
	maskKeys := make([][]*publishedScalar, len(isCredited))
	errs := make([]error, len(isCredited))
	parallel.ForEachRange(len(isCredited), keyRangeLength, func(start, end int) {
		for position := start; position < end; position++ {
			for layer, key := range keysByPosition[position] {
				_, err := graph.getMember(layer, position).decodeMaskKey(key)
				errs[position] = cmp.Or(errs[position], err)
				maskKeys[position] = append(maskKeys[position], newPublishedScalar(key))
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
		for layer := range graph.countLayers() {
			publicKey, err := graph.getMember(layer, position).DecodePublicKey()
			if err != nil {
				return nil, err
			}
			table.setPoint(publicKey)
			products := make([]*edwards25519.Point, len(dropouts))
			for index, dropout := range dropouts {
				products[index] = table.multiplyPoint(unmasking.maskKeys[dropout][layer])
			}
			for index, sharedPoint := range encodeSharedPoints(products) {
				term := graph.derivePairTerm(dropouts[index], position, sharedPoint)
				seeds = append(seeds, term.Seed[:]...)
			}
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
			workstation := graph.members[position].Workstation
			selfSeed := graph.context.deriveSelfSeed(workstation, unmasking.secrets[position])
			terms = append(terms, prg.Term{Seed: selfSeed, IsNegative: true})
			for _, dropout := range slices.Repeat(unmasking.dropoutNeighbors[position], graph.countLayers()) {
				isNegative := IsPairMaskSubtracted(graph.members[dropout].Workstation, workstation)
				terms = append(terms, prg.Term{Seed: prg.Seed(seeds), IsNegative: isNegative})
				seeds = seeds[len(prg.Seed{}):]
			}
		}
	}
	return terms
}
