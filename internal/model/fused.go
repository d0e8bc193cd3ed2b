package model

import (
	"encoding/binary"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

func widenF32(element *[4]byte) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(element[:])))
}

// subtractF32 widens trainedData to values, and subtracts globalData from those, in one pass.
func subtractF32(differences, values []float64, globalData, trainedData []byte) {
	global := safetensors.SplitElements[[4]byte](globalData, len(values))[:len(values)]
	trained := safetensors.SplitElements[[4]byte](trainedData, len(values))[:len(values)]
	differences = differences[:len(values)]
	for index := range values {
		value := widenF32(&trained[index])
		values[index] = value
		differences[index] = value - widenF32(&global[index])
	}
}

// tryApplyF32 processes the common dtype in one pass (journal/model-encoding.md). It fails if a result exceeds the
// largest F32 value. The caller then repeats the chunk on the general path, whose other results are identical.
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
