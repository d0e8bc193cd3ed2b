package model

import (
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/parallel"
)

const (
	chunkLength = 1 << 17 // coordinates in one parallel task, well under a millisecond of work
	tileLength  = 512     // coordinates widened at a time, so that the buffers stay in the L1 cache
)

// chunk is the coordinate range [start, end) of one tensor. The tensor starts at updateOffset in an update.
type chunk struct {
	tensorIndex, start, end, updateOffset int
}

// listChunks divides all coordinates of an update.
func (manifest *Manifest) listChunks() []chunk {
	var chunks []chunk
	updateOffset := 0
	for index, spec := range manifest.Tensors {
		if !spec.isEncoded() {
			continue
		}
		count := spec.CountElements()
		for start := 0; start < count; start += chunkLength {
			chunks = append(chunks, chunk{index, start, min(start+chunkLength, count), updateOffset})
		}
		updateOffset += count
	}
	return chunks
}

// forEachChunk visits chunks in parallel.
func forEachChunk(chunks []chunk, visit func(index int, chunk chunk)) {
	parallel.ForEach(len(chunks), func(index int) { visit(index, chunks[index]) })
}

// tile is a buffer for widened coordinates.
type tile [tileLength]float64

// load widens the coordinates of data from start, up to end or the capacity of the buffer.
func (buffer *tile) load(dtype safetensors.DType, data []byte, start, end int) []float64 {
	values := buffer[:min(tileLength, end-start)]
	dtype.DecodeFloats(values, data[start*dtype.GetSize():])
	return values
}

func isFinite(value float64) bool {
	return math.Abs(value) <= math.MaxFloat64
}
