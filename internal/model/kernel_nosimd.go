//go:build !(goexperiment.simd && amd64)

package model

// Without vector instructions, the loops of kernel.go process all elements.

func subtractF32AVX2(_, _ []float64, _, _ [][4]byte) int                  { return 0 }
func subtractFromAVX2(_, _ []float64) int                                 { return 0 }
func sumFloatSquaresAVX2(*[4]float64, []float64) int                      { return 0 }
func roundProductsAVX2(_ []int32, _ []float64, _ []uint32, _ float64) int { return 0 }
func truncateNearZeroAVX2(_, _ []float64, _ float64) int                  { return 0 }
func sumSquaresAVX2([]int32) (highSum, lowSum uint64, count int)          { return 0, 0, 0 }
func tryApplyF32AVX2(_, _ [][4]byte, _ []int32, _, _ float64) int         { return 0 }
func addSumsAVX2(_ []float64, _ []int32, _, _, _ float64) int             { return 0 }
func roundAtThresholdsAVX2(_, _ []float64, _, _ float64) int              { return 0 }

func roundNoisyProductsAVX2([]int32, []float64, []int64, float64, int) int { return 0 }

func multiplySignsAVX2(_, _ []int32) int { return 0 }
func transformHadamardAVX2([]int32) int  { return 1 }
