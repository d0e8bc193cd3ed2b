package dispersal

import "tavora.example/fedledger/internal/secagg/field"

// getPoint returns the evaluation point of the shard at index. It is nonzero, as error location requires.
func getPoint(index int) uint32 { return uint32(index + 1) }

// multiplyDifferences returns the product of point(target) − point(index) over all indexes except excluded.
func multiplyDifferences(target int, indexes []int, excluded int) uint32 {
	product := uint32(1)
	for _, index := range indexes {
		if index != excluded {
			product = field.MultiplyElements(product, field.SubtractElements(getPoint(target), getPoint(index)))
		}
	}
	return product
}

// basis is the Lagrange basis over the points of some shards.
type basis struct {
	indexes []int
	// weights holds the barycentric weight of each index.
	weights []uint32
}

func newBasis(indexes []int) basis {
	weights := make([]uint32, len(indexes))
	for position, index := range indexes {
		weights[position] = field.InvertElement(multiplyDifferences(index, indexes, index))
	}
	return basis{indexes, weights}
}

// getFactors returns the factors that combine the shards of basis into the shard at target.
func (basis basis) getFactors(target int) []uint32 {
	factors := make([]uint32, len(basis.indexes))
	for position, index := range basis.indexes {
		factors[position] = field.MultiplyElements(basis.weights[position],
			multiplyDifferences(target, basis.indexes, index))
	}
	return factors
}

// addCombination adds to dst the combination by factors of the shards of basis, from column start.
func (basis basis) addCombination(dst []uint32, shards [][]uint32, factors []uint32, start int) {
	for position, index := range basis.indexes {
		// A target within the basis has one nonzero factor.
		if factors[position] != 0 {
			field.MultiplyAddVector(dst, shards[index][start:start+len(dst)], factors[position])
		}
	}
}

// interpolateShard returns the shard at target of the codeword through the shards of basis.
func (basis basis) interpolateShard(shards [][]uint32, target int) []uint32 {
	shard := make([]uint32, len(shards[basis.indexes[0]]))
	basis.addCombination(shard, shards, basis.getFactors(target), 0)
	return shard
}

// findPresent returns the indexes of the shards that are not nil and have length elements.
func findPresent(shards [][]uint32, length int) (indexes []int) {
	for index, shard := range shards {
		if shard != nil && len(shard) == length {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
