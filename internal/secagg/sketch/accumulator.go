package sketch

import (
	"crypto/aes"
	"encoding/binary"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
)

// A column has only 3⁵ patterns in 5 rows. Adding each element to the bucket of its pattern therefore takes 13
// additions for all 64 rows, and the buckets are combined into rows once, at the end (journal/sketch-kernel.md).
// Each loop over the tables is written out, because the compiler unrolls none.
const (
	rowsPerTable = 5
	patternCount = 3 * 3 * 3 * 3 * 3
	// bucketCount gives each uint8 a bucket, so an index needs no bounds check.
	bucketCount  = 256
	tableCount   = (RowCount + rowsPerTable - 1) / rowsPerTable
	bitsPerTable = 2 * rowsPerTable
	// maxLaneCount elements fill one cache line.
	maxLaneCount = 16
)

// accumulator holds the partial sketches of several vectors. A bucket has one lane for each of them.
type accumulator interface {
	// addColumns adds element i of each tile to the buckets of columns[i], for each i.
	addColumns(columns []column, tiles *tileGroup)
	// readTable returns the canonical lanes of each pattern's bucket. The caller may overwrite them.
	readTable(tableIndex int) []uint32
}

// kernel implements accumulators for one instruction set. All kernels give identical results.
type kernel struct {
	name           string
	laneCount      int
	newAccumulator func() accumulator
}

// kernels lists the kernels that this build and CPU support, fastest first.
var kernels = append(listSIMDKernels(), portableKernel)

// paddedTile has one more cache line, so that the same column of all tiles falls in different cache sets.
type paddedTile [prg.TileLength + maxLaneCount]uint32

// tileGroup holds one tile for each lane.
type tileGroup [maxLaneCount]paddedTile

// column holds the index of a column's bucket in each table.
type column [tableCount]uint8

// patterns maps the bits of rowsPerTable entries to the base-3 number whose digit r is entry r plus 1.
var patterns = func() (patterns [1 << bitsPerTable]uint8) {
	for bits := range patterns {
		for row := rowsPerTable - 1; row >= 0; row-- {
			patterns[bits] = 3*patterns[bits] + uint8(1+bits>>(2*row)&1-bits>>(2*row+1)&1)
		}
	}
	return patterns
}()

func getPattern(bits uint64, tableIndex int) uint8 {
	return patterns[bits>>(bitsPerTable*tableIndex)%(1<<bitsPerTable)]
}

// decodeColumns sets columns from their AES blocks in blocks.
func decodeColumns(columns []column, blocks []byte) {
	for index := range columns {
		indexes := &columns[index]
		columnBytes := (*[aes.BlockSize]byte)(blocks[aes.BlockSize*index:])
		bits := binary.LittleEndian.Uint64(columnBytes[:])
		indexes[0] = getPattern(bits, 0)
		indexes[1] = getPattern(bits, 1)
		indexes[2] = getPattern(bits, 2)
		indexes[3] = getPattern(bits, 3)
		indexes[4] = getPattern(bits, 4)
		indexes[5] = getPattern(bits, 5)
		// Table 6 starts at bit 60, and table 12 has only the last byte.
		bits = binary.LittleEndian.Uint64(columnBytes[7:]) >> 4
		indexes[6] = getPattern(bits, 0)
		indexes[7] = getPattern(bits, 1)
		indexes[8] = getPattern(bits, 2)
		indexes[9] = getPattern(bits, 3)
		indexes[10] = getPattern(bits, 4)
		indexes[11] = getPattern(bits, 5)
		indexes[12] = patterns[columnBytes[15]]
	}
}

// readSketches returns the sketch of each lane, and destroys the buckets.
func readSketches(sums accumulator, laneCount int) []Sketch {
	sketches := make([]Sketch, laneCount)
	for tableIndex := range tableCount {
		buckets := sums.readTable(tableIndex)
		// The thirds of the buckets have −1, 0 and +1 in the last row. Their sum is the table without that row.
		for row := (tableIndex+1)*rowsPerTable - 1; len(buckets) > laneCount; row-- {
			third := len(buckets) / 3
			products := slices.Clone(buckets[2*third:])
			field.SubtractVector(products, buckets[:third])
			buckets = addThirds(buckets)
			if row >= RowCount {
				continue
			}
			for len(products) > laneCount {
				products = addThirds(products)
			}
			for lane, product := range products {
				sketches[lane][row] = product
			}
		}
	}
	return sketches
}

// addThirds returns the sum of the thirds of vector in the storage of the first.
func addThirds(vector []uint32) []uint32 {
	third := len(vector) / 3
	field.AddVector(vector[:third], vector[third:2*third])
	field.AddVector(vector[:third], vector[2*third:])
	return vector[:third]
}
