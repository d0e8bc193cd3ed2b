//go:build !(goexperiment.simd && amd64)

package sketch

func listSIMDKernels() []kernel { return nil }
