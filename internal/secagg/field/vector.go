package field

import (
	"fmt"

	"tavora.example/fedledger/internal/parallel"
)

func requireLength(actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("field: vector has %d elements, expected %d", actual, expected))
	}
}

// NewAccumulator returns a zero vector whose pages have been written, on all cores. An addition reads its destination
// first. On fresh memory that maps the kernel's shared zero page, and the write then takes a second page fault, which
// interrupts the process's other cores to flush their TLBs (journal/close-critical-path.md).
func NewAccumulator(length int) []uint32 {
	const pageLength, hugePageLength = 4 << 10 / ElementSize, 2 << 20 / ElementSize
	vector := make([]uint32, length)
	parallel.ForEachRange(length, hugePageLength, func(start, end int) {
		for index := start; index < end; index += pageLength {
			vector[index] = 0
		}
	})
	return vector
}

// AddVector sets dst to dst + src.
func AddVector(dst, src []uint32) {
	requireLength(len(src), len(dst))
	selected.add(dst, src)
}

// SubtractVector sets dst to dst − src, in increasing order of index.
// The two may overlap if their distance is a multiple of BlockLength.
func SubtractVector(dst, src []uint32) {
	requireLength(len(src), len(dst))
	selected.subtract(dst, src)
}

// MultiplyAddVector sets dst to dst + factor·src.
func MultiplyAddVector(dst, src []uint32, factor uint32) {
	requireLength(len(src), len(dst))
	selected.multiplyAdd(dst, src, factor)
}

// ComputeDotProduct returns the sum of left[i]·right[i]. The vectors must have fewer than 2³² elements.
func ComputeDotProduct(left, right []uint32) uint32 {
	requireLength(len(right), len(left))
	return selected.computeDotProduct(left, right)
}

// IsCanonical reports whether every element of vector is below Modulus.
func IsCanonical(vector []uint32) bool {
	return selected.isCanonical(vector)
}

// ReduceSigned sets dst to the elements that are congruent to src. dst and src may share all their memory.
func ReduceSigned(dst []uint32, src []int32) {
	requireLength(len(src), len(dst))
	selected.reduceSigned(dst, src)
}

// LiftSigned sets dst to the representatives of src within ±(Modulus−1)/2. dst and src may share all their memory.
func LiftSigned(dst []int32, src []uint32) {
	requireLength(len(src), len(dst))
	for index, element := range src {
		dst[index] = int32(element - element>>30*Modulus)
	}
}
