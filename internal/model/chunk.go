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

// forEachChunk visits all coordinates of an update in parallel and returns the error of the first chunk that has one.
func (manifest *Manifest) forEachChunk(visit func(chunk) error) error {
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
	chunkErrors := make([]error, len(chunks))
	parallel.ForEach(len(chunks), func(index int) { chunkErrors[index] = visit(chunks[index]) })
	for _, err := range chunkErrors {
		if err != nil {
			return err
		}
	}
	return nil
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
