//go:build !(goexperiment.simd && amd64)

package prg

func listSIMDKernels() []kernel { return nil }
