// Package hugepage allocates buffers of a model's size with one page fault for each 2 MiB instead of each 4 KiB.
package hugepage

import "unsafe"

// minSizeBytes always contains a whole huge page.
const minSizeBytes = 4 << 20

// MakeSlice is make([]T, length) with a request for transparent huge pages (journal/update-cpu.md).
func MakeSlice[T byte | int32](length int) []T {
	slice := make([]T, length)
	if sizeBytes := length * int(unsafe.Sizeof(T(0))); sizeBytes >= minSizeBytes {
		adviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&slice[0])), sizeBytes))
	}
	return slice
}
