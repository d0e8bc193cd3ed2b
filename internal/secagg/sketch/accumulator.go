package sketch

import (
	"crypto/aes"
	"encoding/binary"

	"tavora.example/fedledger/internal/secagg/field"
)

// A column has only 3⁵ patterns in 5 rows. Adding each element to the bucket of its pattern therefore takes 13
// additions for all 64 rows, and the buckets are combined into rows once, at the end (journal/sketch-kernel.md).
const (
	rowsPerTable = 5
	patternCount = 3 * 3 * 3 * 3 * 3
	tableCount   = (RowCount + rowsPerTable - 1) / rowsPerTable
	bitsPerTable = 2 * rowsPerTable
	// laneCount vectors share each pass: a bucket holds the element at one index of each.
	laneCount = field.BucketLength
)

// accumulator holds the partial sketches of laneCount vectors.
type accumulator [tableCount]field.BucketTable

// patterns maps the bits of rowsPerTable entries to the base-3 number whose digit r is entry r plus 1.
var patterns = func() (patterns [1 << bitsPerTable]uint8) {
	for bits := range patterns {
		for row := rowsPerTable - 1; row >= 0; row-- {
			patterns[bits] = 3*patterns[bits] + uint8(1+bits>>(2*row)&1-bits>>(2*row+1)&1)
		}
	}
	return patterns
}()

// computeBucketIndexes writes the pattern of each column for the first table, then for the second, and so on.
func computeBucketIndexes(bucketIndexes []uint8, columnBytes []byte) {
	columnCount := len(columnBytes) / aes.BlockSize
	for tableIndex := range tableCount {
		// A table starts at an even bit, so its bits lie in two bytes. The last table has only the last byte.
		firstByte := min(tableIndex*bitsPerTable/8, aes.BlockSize-2)
		shift := uint(tableIndex*bitsPerTable-8*firstByte) % 16
		tableIndexes := bucketIndexes[tableIndex*columnCount:][:columnCount]
		for column := range tableIndexes {
			bits := binary.LittleEndian.Uint16(columnBytes[aes.BlockSize*column+firstByte:]) >> shift
			tableIndexes[column] = patterns[bits%(1<<bitsPerTable)]
		}
	}
}

func (tables *accumulator) addColumns(bucketIndexes []uint8, elements []field.Bucket) {
	for tableIndex := range tables {
		field.AddToBuckets(&tables[tableIndex], bucketIndexes[tableIndex*len(elements):][:len(elements)], elements)
	}
}

// readSketches returns the sketch of each lane, and destroys the buckets.
func (tables *accumulator) readSketches() []Sketch {
	var rows [tableCount * rowsPerTable]field.Bucket
	for tableIndex := range tables {
		buckets := tables[tableIndex][:patternCount]
		// The thirds of the buckets have −1, 0 and +1 in the last row. Their sum is the table without that row.
		for row := rowsPerTable - 1; row >= 0; row-- {
			sum := rows[tableIndex*rowsPerTable+row][:]
			third := len(buckets) / 3
			for index := range third {
				field.AddVector(sum, buckets[2*third+index][:])
				field.SubtractVector(sum, buckets[index][:])
				field.AddVector(buckets[index][:], buckets[third+index][:])
				field.AddVector(buckets[index][:], buckets[2*third+index][:])
			}
			buckets = buckets[:third]
		}
	}
	sketches := make([]Sketch, laneCount)
	for lane := range sketches {
		for row := range RowCount {
			sketches[lane][row] = rows[row][lane]
		}
	}
	return sketches
}
