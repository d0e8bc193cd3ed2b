//go:build !(goexperiment.simd && amd64)

package field

// HasSIMD reports whether this build contains the vector kernels.
const HasSIMD = false

func listSIMDKernels() []kernel { return nil }
