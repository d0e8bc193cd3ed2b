package dispersal

import (
	"fmt"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// taskLength is the number of columns that one parallel task computes.
	taskLength = 2048
	// differenceTileLength is the number of columns whose k differences stay in the L1 cache.
	differenceTileLength = 4 * field.BlockLength
)

// Encode returns the n shards of vector, on all cores. Shards without padding among the first k share its memory.
func (layout Layout) Encode(vector []uint32) [][]uint32 {
	shards, shardLength := make([][]uint32, layout.ShardCount), layout.GetShardLength()
	copy(shards, layout.splitRows(vector))
	parallel.ForEach(len(shards), func(index int) {
		if row := shards[index]; len(row) < shardLength {
			shards[index] = make([]uint32, shardLength)
			copy(shards[index], row)
		}
	})
	parallel.ForEachRange(shardLength, 4*taskLength, func(start, end int) {
		table := make([]uint32, layout.RowCount*differenceTileLength)
		for ; start < end; start += differenceTileLength {
			layout.extendColumns(shards, table, start, min(start+differenceTileLength, end))
		}
	})
	return shards
}

// extendColumns computes columns [start, end) of the last n−k shards from the first k. The points are consecutive
// integers, so finite differences replace all multiplications. table is scratch space of k tiles.
func (layout Layout) extendColumns(shards [][]uint32, table []uint32, start, end int) {
	const tileLength = differenceTileLength
	for index, row := range shards[:layout.RowCount] {
		copy(table[index*tileLength:], row[start:end])
	}
	// Afterwards, tile k−1−j holds (−1)^j times the backward difference of order j at the last row.
	lastTile := len(table) - tileLength
	for length := lastTile; length > 0; length -= tileLength {
		field.SubtractVector(table[:length], table[tileLength:][:length])
	}
	// Subtracting from each tile its updated predecessor advances all differences by one point.
	for _, shard := range shards[layout.RowCount:] {
		field.SubtractVector(table[tileLength:], table[:lastTile])
		copy(shard[start:end], table[lastTile:])
	}
}

// Decode returns a new vector from shards, which is indexed by validator and nil where a shard is absent.
// At least k shards must be present, and all must lie on one codeword.
func (layout Layout) Decode(shards [][]uint32) []uint32 {
	vector := field.NewAccumulator(layout.ParameterCount)
	layout.interpolateShards(layout.splitRows(vector), shards)
	return vector
}

// RepairShard returns a new copy of the shard at index. shards is as for Decode.
func (layout Layout) RepairShard(shards [][]uint32, index int) []uint32 {
	outputs := make([][]uint32, layout.ShardCount)
	outputs[index] = field.NewAccumulator(layout.GetShardLength())
	layout.interpolateShards(outputs, shards)
	return outputs[index]
}

// interpolateShards fills each outputs[i], which must be zero, with the first elements of shard i, on all cores.
func (layout Layout) interpolateShards(outputs, shards [][]uint32) {
	present := findPresent(shards, layout.GetShardLength())
	if len(present) < layout.RowCount {
		panic(fmt.Sprintf("dispersal: %d shards have %d elements, expected at least %d",
			len(present), layout.GetShardLength(), layout.RowCount))
	}
	basis := newBasis(present[:layout.RowCount])
	factors := make([][]uint32, len(outputs))
	for index, output := range outputs {
		if len(output) > 0 {
			factors[index] = basis.getFactors(index)
		}
	}
	parallel.ForEachRange(layout.GetShardLength(), taskLength, func(start, end int) {
		for index, output := range outputs {
			if start < len(output) {
				basis.addCombination(output[start:min(end, len(output))], shards, factors[index], start)
			}
		}
	})
}
