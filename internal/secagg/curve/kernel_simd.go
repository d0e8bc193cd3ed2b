//go:build goexperiment.simd && amd64

package curve

import "simd/archsimd"

func detectKernel() kernel {
	switch {
	case archsimd.X86.AVX512():
		return kernelAVX512
	case archsimd.X86.AVX2() && archsimd.X86.FMA():
		return kernelAVX2
	}
	return kernelNone
}

func (result *element) add(left, right *element) {
	if activeKernel == kernelAVX512 {
		addAVX512(result, left, right)
	} else {
		addAVX2(result, left, right)
	}
}

func (result *element) subtract(left, right *element) {
	if activeKernel == kernelAVX512 {
		subtractAVX512(result, left, right)
	} else {
		subtractAVX2(result, left, right)
	}
}

// multiply may overwrite one of its operands, but not one that is both. The kernel reads left before it writes.
func (result *element) multiply(left, right *element) {
	if result == right {
		left, right = right, left
	}
	if activeKernel == kernelAVX512 {
		multiplyAVX512(result, left, right)
	} else {
		multiplyAVX2(result, left, right)
	}
	result.carry()
}

func (result *element) square(left *element) {
	if activeKernel == kernelAVX512 {
		squareAVX512(result, left)
	} else {
		squareAVX2(result, left)
	}
	result.carry()
}

// carry reduces the magnitude to 1.
func (result *element) carry() {
	if activeKernel == kernelAVX512 {
		carryAVX512(result)
	} else {
		carryAVX2(result)
	}
}

// combine sets result to the sum of weights[i]·terms[i]. In each lane one weight at most is 1 or −1, and the rest 0.
func (result *element) combine(terms []element, weights []vector) {
	if activeKernel == kernelAVX512 {
		combineAVX512(result, terms, weights)
	} else {
		combineAVX2(result, terms, weights)
	}
}

// Each limb of wrapFactors reduces a multiple of 2^255, which is congruent to 19.
var wrapFactors = broadcastLimbs(func(int) float64 { return 19 * 0x1p-255 })

// Adding and then subtracting rounders[i] rounds limb i to a multiple of 2^limbOffsets[i+1], which is its carry.
var rounders = broadcastLimbs(func(limb int) float64 { return 3 * getPowerOfTwo(51+int(limbOffsets[limb+1])) })

func broadcastLimbs(computeLimb func(limb int) float64) *element {
	result := new(element)
	for limb := range result {
		for lane := range laneCount {
			result[limb][lane] = computeLimb(limb)
		}
	}
	return result
}
