package model

import (
	"encoding/binary"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

// These kernels process F32, the common dtype, in one pass (journal/model-encoding.md). They return false for any
// value near a limit. The caller then repeats the chunk on the general path, whose results are identical.

func widenF32(element *[4]byte) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(element[:])))
}

// tryQuantizeF32 succeeds if every integer is strictly inside the limit, which implies finite and within the bound.
func (quantizer quantizer) tryQuantizeF32(destination []int32, globalData, trainedData []byte) bool {
	if quantizer.roundsTowardZero || quantizer.limit == 0 {
		return false
	}
	global := safetensors.SplitElements[[4]byte](globalData, len(destination))[:len(destination)]
	trained := safetensors.SplitElements[[4]byte](trainedData, len(destination))[:len(destination)]
	scale, radius := quantizer.scale, uint64(quantizer.limit-1)
	lowestBits, width := math.Float64bits(roundingAddend)-radius, 2*radius
	for index := range destination {
		bits := math.Float64bits(float64((widenF32(&trained[index])-widenF32(&global[index]))*scale) + roundingAddend)
		if bits-lowestBits > width {
			return false
		}
		destination[index] = int32(bits)
	}
	return true
}

// tryApplyF32 succeeds if no result exceeds the largest F32 value.
func tryApplyF32(nextData, globalData []byte, sums []int32, unit float64) bool {
	next := safetensors.SplitElements[[4]byte](nextData, len(sums))[:len(sums)]
	global := safetensors.SplitElements[[4]byte](globalData, len(sums))[:len(sums)]
	for index, sum := range sums {
		value := widenF32(&global[index]) + float64(float64(sum)*unit)
		if math.Float64bits(value)<<1 > math.Float64bits(math.MaxFloat32)<<1 {
			return false
		}
		binary.LittleEndian.PutUint32(next[index][:], math.Float32bits(float32(value)))
	}
	return true
}
