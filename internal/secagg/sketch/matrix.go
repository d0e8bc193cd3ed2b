package sketch

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// taskLength is the number of columns in one parallel task, after which its buckets are read.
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
type Matrix struct {
	block  cipher.Block
	kernel kernel
}

// NewMatrix returns the matrix of seed, which computes on all cores.
func NewMatrix(seed wire.Digest) Matrix {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		panic(err) // A digest has the length of an AES-256 key.
	}
	return Matrix{block, kernels[0]}
}

// ComputeSketches multiplies the first length elements of each source by the columns from firstColumn on.
// The sources share the expansion of the matrix. Its memory accesses do not depend on the elements.
func (matrix Matrix) ComputeSketches(sources []Source, firstColumn, length int) []Sketch {
	parts := make([][]Sketch, (length+taskLength-1)/taskLength)
	parallel.ForEach(len(parts), func(index int) {
		parts[index] = matrix.computePart(sources, firstColumn, index*taskLength, min((index+1)*taskLength, length))
	})
	sketches := make([]Sketch, len(sources))
	for _, part := range parts {
		for index := range sketches {
			sketches[index] = sketches[index].Add(part[index])
		}
	}
	return sketches
}

// workspace holds the buffers of one task. It is large enough that the allocator aligns it to a page.
type workspace struct {
	tiles  tileGroup
	blocks [aes.BlockSize * prg.TileLength]byte
	// columns grows to the longest task so far.
	columns []column
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// expandColumns returns columnCount columns from firstColumn on, in the storage of workspace.
func (matrix Matrix) expandColumns(workspace *workspace, firstColumn, columnCount int) []column {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(firstColumn))
	stream := cipher.NewCTR(matrix.block, counter[:])
	workspace.columns = slices.Grow(workspace.columns[:0], columnCount)[:columnCount]
	for columns := range slices.Chunk(workspace.columns, prg.TileLength) {
		blocks := workspace.blocks[:aes.BlockSize*len(columns)]
		clear(blocks)
		stream.XORKeyStream(blocks, blocks)
		decodeColumns(columns, blocks)
	}
	return workspace.columns
}

// computePart returns the contribution of elements [start, end) to the sketch of each source. It finishes one group
// of sources before the next, so that the buckets and the tiles stay in the L2 cache.
func (matrix Matrix) computePart(sources []Source, firstColumn, start, end int) (sketches []Sketch) {
	workspace := workspacePool.Get().(*workspace)
	defer workspacePool.Put(workspace)
	columns := matrix.expandColumns(workspace, firstColumn+start, end-start)
	for group := range slices.Chunk(sources, matrix.kernel.laneCount) {
		sums := matrix.kernel.newAccumulator()
		for offset := start; offset < end; offset += prg.TileLength {
			length := min(prg.TileLength, end-offset)
			for lane, source := range group {
				tile := workspace.tiles[lane][:length]
				clear(tile)
				source(tile, offset)
			}
			sums.addColumns(columns[offset-start:][:length], &workspace.tiles)
		}
		sketches = append(sketches, readSketches(sums, matrix.kernel.laneCount)[:len(group)]...)
	}
	return sketches
}
