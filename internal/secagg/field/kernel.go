package field

// BlockLength is the largest number of elements that a kernel processes at once.
const BlockLength = 64

// kernel implements the vector functions for one instruction set. Callers have checked the lengths.
type kernel struct {
	name              string
	add               func(dst, src []uint32)
	subtract          func(dst, src []uint32)
	multiplyAdd       func(dst, src []uint32, factor uint32)
	computeDotProduct func(left, right []uint32) uint32
	isCanonical       func(vector []uint32) bool
	reduceSigned      func(dst []uint32, src []int32)
}

var (
	// kernels lists the kernels that this build and CPU support, fastest first.
	kernels  = append(listSIMDKernels(), portableKernel)
	selected = kernels[0]
)

// GetKernelName returns the instruction set of the vector functions: "avx512", "avx2" or "portable".
func GetKernelName() string { return selected.name }
