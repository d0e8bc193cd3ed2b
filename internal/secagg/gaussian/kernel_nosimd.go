//go:build !(goexperiment.simd && amd64)

package gaussian

func (*Distribution) appendTermsAVX2([]int64, []uint32) int { return 0 }
