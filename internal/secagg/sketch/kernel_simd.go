//go:build goexperiment.simd && amd64

package sketch

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/lanes"
)

// blockLength columns are transposed at a time, so that they stay in the L1 cache.
const blockLength = 64

type (
	vectorBucket = [maxLaneCount]uint32
	vectorTables [tableCount][bucketCount]vectorBucket
	// block holds the lanes of consecutive columns.
	block [blockLength]vectorBucket
)

// addFunction adds addends[i] to the buckets of columns[i], for each i.
type addFunction func(tables *vectorTables, columns []column, addends *block)

type vectorAccumulator struct {
	tables       *vectorTables
	addends      *block
	addToBuckets addFunction
}

func listSIMDKernels() (kernels []kernel) {
	if archsimd.X86.AVX2() && archsimd.X86.AVX512() {
		kernels = append(kernels, kernel{"avx512", maxLaneCount, addFunction(addToBucketsAVX512).newAccumulator})
	}
	if archsimd.X86.AVX2() {
		kernels = append(kernels, kernel{"avx2", maxLaneCount, addFunction(addToBucketsAVX2).newAccumulator})
	}
	return kernels
}

func (add addFunction) newAccumulator() accumulator {
	return vectorAccumulator{tables: new(vectorTables), addends: new(block), addToBuckets: add}
}

func (sums vectorAccumulator) readTable(tableIndex int) []uint32 {
	elements := make([]uint32, 0, patternCount*maxLaneCount)
	for pattern := range patternCount {
		elements = append(elements, sums.tables[tableIndex][pattern][:]...)
	}
	return elements
}

func (sums vectorAccumulator) addColumns(columns []column, tiles *tileGroup) {
	for offset := 0; offset < len(columns); offset += blockLength {
		sums.addends.transposeTiles(tiles, 0, offset)
		sums.addends.transposeTiles(tiles, 8, offset)
		sums.addToBuckets(sums.tables, columns[offset:min(offset+blockLength, len(columns))], sums.addends)
	}
}

func loadHalves(low, high []uint32) archsimd.Uint32x8 {
	return lanes.ViewUint32x8(low).SetHi(*lanes.ViewUint32x4(high))
}

// transposeTiles sets the 8 lanes from firstLane on to the elements of group from offset on. Each half of a register
// transposes 4 × 4 elements.
func (addends *block) transposeTiles(group *tileGroup, firstLane, offset int) {
	tiles := (*[8]paddedTile)(group[firstLane:])
	for position := 0; position < blockLength; position += 4 {
		index := offset + position
		row0 := loadHalves(tiles[0][index:], tiles[4][index:])
		row1 := loadHalves(tiles[1][index:], tiles[5][index:])
		row2 := loadHalves(tiles[2][index:], tiles[6][index:])
		row3 := loadHalves(tiles[3][index:], tiles[7][index:])
		low01 := row0.InterleaveLoGrouped(row1).AsUint64x4()
		low23 := row2.InterleaveLoGrouped(row3).AsUint64x4()
		high01 := row0.InterleaveHiGrouped(row1).AsUint64x4()
		high23 := row2.InterleaveHiGrouped(row3).AsUint64x4()
		columns := (*[4]vectorBucket)(addends[position:])
		*lanes.ViewUint32x8(columns[0][firstLane:]) = low01.InterleaveLoGrouped(low23).AsUint32x8()
		*lanes.ViewUint32x8(columns[1][firstLane:]) = low01.InterleaveHiGrouped(low23).AsUint32x8()
		*lanes.ViewUint32x8(columns[2][firstLane:]) = high01.InterleaveLoGrouped(high23).AsUint32x8()
		*lanes.ViewUint32x8(columns[3][firstLane:]) = high01.InterleaveHiGrouped(high23).AsUint32x8()
	}
	archsimd.ClearAVXUpperBits()
}

func addLanesAVX512(bucket *vectorBucket, addend, modulus archsimd.Uint32x16) {
	sum := lanes.ViewUint32x16(bucket[:]).Add(addend)
	*lanes.ViewUint32x16(bucket[:]) = sum.Min(sum.Sub(modulus))
}

func addToBucketsAVX512(tables *vectorTables, columns []column, addends *block) {
	modulus := archsimd.BroadcastUint32x16(field.Modulus)
	for position := range columns {
		indexes := &columns[position]
		addend := *lanes.ViewUint32x16(addends[position][:])
		addLanesAVX512(&tables[0][indexes[0]], addend, modulus)
		addLanesAVX512(&tables[1][indexes[1]], addend, modulus)
		addLanesAVX512(&tables[2][indexes[2]], addend, modulus)
		addLanesAVX512(&tables[3][indexes[3]], addend, modulus)
		addLanesAVX512(&tables[4][indexes[4]], addend, modulus)
		addLanesAVX512(&tables[5][indexes[5]], addend, modulus)
		addLanesAVX512(&tables[6][indexes[6]], addend, modulus)
		addLanesAVX512(&tables[7][indexes[7]], addend, modulus)
		addLanesAVX512(&tables[8][indexes[8]], addend, modulus)
		addLanesAVX512(&tables[9][indexes[9]], addend, modulus)
		addLanesAVX512(&tables[10][indexes[10]], addend, modulus)
		addLanesAVX512(&tables[11][indexes[11]], addend, modulus)
		addLanesAVX512(&tables[12][indexes[12]], addend, modulus)
	}
	archsimd.ClearAVXUpperBits()
}

func addLanesAVX2(bucket *vectorBucket, low, high, modulus archsimd.Uint32x8) {
	low = low.Add(*lanes.ViewUint32x8(bucket[:]))
	high = high.Add(*lanes.ViewUint32x8(bucket[8:]))
	*lanes.ViewUint32x8(bucket[:]) = low.Min(low.Sub(modulus))
	*lanes.ViewUint32x8(bucket[8:]) = high.Min(high.Sub(modulus))
}

func addToBucketsAVX2(tables *vectorTables, columns []column, addends *block) {
	modulus := archsimd.BroadcastUint32x8(field.Modulus)
	for position := range columns {
		indexes := &columns[position]
		low := *lanes.ViewUint32x8(addends[position][:])
		high := *lanes.ViewUint32x8(addends[position][8:])
		addLanesAVX2(&tables[0][indexes[0]], low, high, modulus)
		addLanesAVX2(&tables[1][indexes[1]], low, high, modulus)
		addLanesAVX2(&tables[2][indexes[2]], low, high, modulus)
		addLanesAVX2(&tables[3][indexes[3]], low, high, modulus)
		addLanesAVX2(&tables[4][indexes[4]], low, high, modulus)
		addLanesAVX2(&tables[5][indexes[5]], low, high, modulus)
		addLanesAVX2(&tables[6][indexes[6]], low, high, modulus)
		addLanesAVX2(&tables[7][indexes[7]], low, high, modulus)
		addLanesAVX2(&tables[8][indexes[8]], low, high, modulus)
		addLanesAVX2(&tables[9][indexes[9]], low, high, modulus)
		addLanesAVX2(&tables[10][indexes[10]], low, high, modulus)
		addLanesAVX2(&tables[11][indexes[11]], low, high, modulus)
		addLanesAVX2(&tables[12][indexes[12]], low, high, modulus)
	}
	archsimd.ClearAVXUpperBits()
}
