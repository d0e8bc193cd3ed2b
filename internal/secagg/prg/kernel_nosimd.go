//go:build !(goexperiment.simd && amd64)

package prg

func listSIMDKernels() []kernel { return nil }

func expandWordKey([32]byte) []uint32             { return nil }
func fillBlocksVAES([]byte, []uint32, uint64) int { return 0 }
