//go:build amd64 || arm64 || loong64 || mips64le || ppc64le || riscv64

// Vectors are hashed, sent and stored as their bytes in memory, so only little-endian architectures are listed above.

package field

import (
	"fmt"
	"unsafe"
)

// ElementSize is the size of an element in bytes.
const ElementSize = 4

// AsBytes returns the little-endian bytes of vector. Both share their memory.
func AsBytes[T uint32 | int32](vector []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(vector))), len(vector)*ElementSize)
}

// AsVector is the inverse of AsBytes. It panics unless the address and length of data are multiples of ElementSize.
func AsVector[T uint32 | int32](data []byte) []T {
	if len(data) == 0 {
		return nil
	}
	address := unsafe.Pointer(unsafe.SliceData(data))
	if misalignment := uintptr(address) % ElementSize; misalignment != 0 || len(data)%ElementSize != 0 {
		panic(fmt.Sprintf("field: data has length %d and misalignment %d, expected multiples of %d",
			len(data), misalignment, ElementSize))
	}
	return unsafe.Slice((*T)(address), len(data)/ElementSize)
}
