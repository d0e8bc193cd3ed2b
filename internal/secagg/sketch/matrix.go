package sketch

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// taskLength is the number of columns in one parallel task. Reading out a task's buckets costs about as much as
// 2,000 columns.
const taskLength = 32 * prg.TileLength

// Source produces a vector in pieces. It writes the elements from offset on to tile, which is zero.
// offset is a multiple of prg.TileLength, so prg.MaskSet.AddTo is a Source. It is called concurrently.
type Source func(tile []uint32, offset int)

// NewVectorSource returns the Source of a canonical vector.
func NewVectorSource(vector []uint32) Source {
	return func(tile []uint32, offset int) { copy(tile, vector[offset:]) }
}

// Matrix is the matrix of one seed. Column j is the AES-256 encryption, under the seed, of the big-endian 128-bit
// integer j. Read as a little-endian integer, its bit 2r minus its bit 2r+1 is the entry in row r.
// A Matrix is safe for concurrent use.
type Matrix struct{ block cipher.Block }

// NewMatrix returns the matrix of seed.
func NewMatrix(seed wire.Digest) Matrix {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		panic(err) // A digest has the length of an AES-256 key.
	}
	return Matrix{block}
}

// ComputeSketches multiplies the first length elements of each source by the columns from firstColumn on, on all
// cores. Sixteen sources cost no more than one. Its memory accesses do not depend on the elements.
func (matrix Matrix) ComputeSketches(sources []Source, firstColumn, length int) []Sketch {
	parts := make([][]Sketch, (length+taskLength-1)/taskLength)
	parallel.ForEachRange(length, taskLength, func(start, end int) {
		parts[start/taskLength] = matrix.computePart(sources, firstColumn, start, end)
	})
	sketches := make([]Sketch, len(sources))
	for _, part := range parts {
		for index := range sketches {
			sketches[index] = sketches[index].Add(part[index])
		}
	}
	return sketches
}

// computePart returns the contribution of elements [start, end) to the sketch of each source.
func (matrix Matrix) computePart(sources []Source, firstColumn, start, end int) []Sketch {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(firstColumn+start))
	stream := cipher.NewCTR(matrix.block, counter[:])
	groups := slices.Collect(slices.Chunk(sources, laneCount))
	accumulators := make([]accumulator, len(groups))
	maxTileLength := min(prg.TileLength, end-start)
	columnBytes := make([]byte, aes.BlockSize*maxTileLength)
	bucketIndexes := make([]uint8, tableCount*maxTileLength)
	tile := make([]uint32, maxTileLength)
	interleaved := make([]field.Bucket, maxTileLength)
	for offset := start; offset < end; offset += prg.TileLength {
		length := min(prg.TileLength, end-offset)
		clear(columnBytes)
		stream.XORKeyStream(columnBytes, columnBytes)
		computeBucketIndexes(bucketIndexes, columnBytes[:aes.BlockSize*length])
		for groupIndex, group := range groups {
			for lane, source := range group {
				clear(tile)
				source(tile[:length], offset)
				for index, element := range tile {
					interleaved[index][lane] = element
				}
			}
			accumulators[groupIndex].addColumns(bucketIndexes, interleaved[:length])
		}
	}
	var sketches []Sketch
	for groupIndex, group := range groups {
		sketches = append(sketches, accumulators[groupIndex].readSketches()[:len(group)]...)
	}
	return sketches
}
