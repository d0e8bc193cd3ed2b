//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

// No vector kernel may call ShiftAllRight on an unsigned vector: Go 1.26 loads its count with a legacy SSE instruction
// inside the loop, and some CPUs stall on each switch between SSE and AVX (journal/sse-transitions.md).

// HasSIMD reports whether this build contains the vector kernels.
const HasSIMD = true

func listSIMDKernels() []kernel {
	if !archsimd.X86.AVX2() {
		return nil
	}
	avx2 := kernel{
		"avx2", addAVX2, subtractAVX2, multiplyAddAVX2, computeDotProductAVX2,
		isCanonicalAVX2, reduceSignedAVX2,
	}
	if !archsimd.X86.AVX512() {
		return []kernel{avx2}
	}
	// multiplyAdd runs once per round and the checks are bound by memory, so they have no 512-bit version.
	avx512 := kernel{
		"avx512", addAVX512, subtractAVX512, multiplyAddAVX2, computeDotProductAVX512,
		isCanonicalAVX2, reduceSignedAVX512,
	}
	return []kernel{avx512, avx2}
}

// sumWide returns the sum of the lanes of a 64-bit accumulator as an element.
func sumWide(lanes []uint64) uint32 {
	var sum uint64
	for _, lane := range lanes {
		sum += foldWide(lane)
	}
	return ReduceWide(sum)
}
