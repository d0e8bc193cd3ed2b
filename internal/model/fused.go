package model

import (
	"encoding/binary"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

func widenF32(element *[4]byte) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(element[:])))
}

func subtractF32(differences []float64, globalData, trainedData []byte) {
	global := safetensors.SplitElements[[4]byte](globalData, len(differences))[:len(differences)]
	trained := safetensors.SplitElements[[4]byte](trainedData, len(differences))[:len(differences)]
	for index := range differences {
		differences[index] = widenF32(&trained[index]) - widenF32(&global[index])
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
