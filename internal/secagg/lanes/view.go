//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"
	"unsafe"
)

// ViewUint32x4 returns the first 4 elements as a vector.
func ViewUint32x4(elements []uint32) *archsimd.Uint32x4 {
	return (*archsimd.Uint32x4)(unsafe.Pointer((*[4]uint32)(elements)))
}

// ViewUint32x8 returns the first 8 elements as a vector.
func ViewUint32x8(elements []uint32) *archsimd.Uint32x8 {
	return (*archsimd.Uint32x8)(unsafe.Pointer((*[8]uint32)(elements)))
}

// ViewUint32x16 returns the first 16 elements as a vector.
func ViewUint32x16(elements []uint32) *archsimd.Uint32x16 {
	return (*archsimd.Uint32x16)(unsafe.Pointer((*[16]uint32)(elements)))
}

// ViewInt32x8 returns the first 8 elements as a vector.
func ViewInt32x8(elements []int32) *archsimd.Int32x8 {
	return (*archsimd.Int32x8)(unsafe.Pointer((*[8]int32)(elements)))
}

// ViewInt32x16 returns the first 16 elements as a vector.
func ViewInt32x16(elements []int32) *archsimd.Int32x16 {
	return (*archsimd.Int32x16)(unsafe.Pointer((*[16]int32)(elements)))
}

// ViewUint64x4 returns the first 4 elements as a vector.
func ViewUint64x4(elements []uint64) *archsimd.Uint64x4 {
	return (*archsimd.Uint64x4)(unsafe.Pointer((*[4]uint64)(elements)))
}

// ViewUint64x8 returns the first 8 elements as a vector.
func ViewUint64x8(elements []uint64) *archsimd.Uint64x8 {
	return (*archsimd.Uint64x8)(unsafe.Pointer((*[8]uint64)(elements)))
}

// Split returns elements as whole vectors, without the remainder. A loop over equally long results needs no bounds
// checks.
func Split[Vector, Element any](elements []Element) []Vector {
	var vector *Vector
	count := uintptr(len(elements)) * unsafe.Sizeof(elements[0]) / unsafe.Sizeof(*vector)
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*Vector)(unsafe.Pointer(&elements[0])), count)
}
