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

// memberRangeLength is the number of members in one parallel task, about a millisecond of work.
const memberRangeLength = 16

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

// ListUnmaskingTerms returns the terms that remove every mask from the sum of the credited masked updates: for each
// credited member, the negated self mask and the pair masks that its neighbors among the dropouts would have added.
// secrets are those that ListPublishedSecrets names. It uses all cores.
func (graph *Graph) ListUnmaskingTerms(isCredited []bool, secrets []escrow.Scalar) ([]prg.Term, error) {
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
	parallel.ForEachRange(len(isCredited), memberRangeLength, func(start, end int) {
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
	dropoutNeighbors := graph.listDropoutNeighbors(isCredited)
	terms := make([][]prg.Term, len(isCredited))
	parallel.ForEachRange(len(isCredited), memberRangeLength, func(start, end int) {
		for position := start; position < end; position++ {
			if isCredited[position] {
				terms[position], errs[position] = graph.listDropoutTerms(position, dropoutNeighbors[position], maskKeys)
				selfSeed := graph.context.deriveSelfSeed(graph.members[position].Workstation, secrets[position])
				terms[position] = append(terms[position], prg.Term{Seed: selfSeed, IsNegative: true})
			}
		}
	})
	return slices.Concat(terms...), cmp.Or(errs...)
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

// listDropoutTerms returns the terms of dropouts for their edges to position. maskKeys is by position and layer.
func (graph *Graph) listDropoutTerms(position int, dropouts []int, maskKeys [][]*publishedScalar) ([]prg.Term, error) {
	if len(dropouts) == 0 {
		return nil, nil
	}
	var terms []prg.Term
	var table doublingTable
	for layer := range graph.countLayers() {
		publicKey, err := graph.getMember(layer, position).DecodePublicKey()
		if err != nil {
			return nil, err
		}
		table.setPoint(publicKey)
		products := make([]*edwards25519.Point, len(dropouts))
		for index, dropout := range dropouts {
			products[index] = table.multiplyPoint(maskKeys[dropout][layer])
		}
		for index, sharedPoint := range encodeSharedPoints(products) {
			terms = append(terms, graph.derivePairTerm(dropouts[index], position, sharedPoint))
		}
	}
	return terms, nil
}
