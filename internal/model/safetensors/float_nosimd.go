//go:build !(goexperiment.simd && amd64)

package safetensors

// Without vector instructions, the loops of float.go process all elements.

func (floatFormat) decode16BitsAVX2([]float64, [][2]byte) int { return 0 }
func (floatFormat) encode16BitsAVX2([][2]byte, []float64) int { return 0 }
