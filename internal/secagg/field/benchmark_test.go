package field

import (
	"fmt"
	"testing"
)

func BenchmarkKernel(b *testing.B) {
	for _, length := range []int{4096, 5_000_000} {
		left, right := generateVector(length), generateVector(length)
		for _, kernel := range kernels {
			runBenchmark := func(name string, call func()) {
				b.Run(fmt.Sprintf("%s/%s/length=%d", name, kernel.name, length), func(b *testing.B) {
					b.SetBytes(int64(length * ElementSize))
					for b.Loop() {
						call()
					}
				})
			}
			runBenchmark("add", func() { kernel.add(left, right) })
			runBenchmark("multiplyAdd", func() { kernel.multiplyAdd(left, right, 1234567890) })
			runBenchmark("computeDotProduct", func() { kernel.computeDotProduct(left, right) })
			runBenchmark("isCanonical", func() { kernel.isCanonical(right) })
			runBenchmark("reduceSigned", func() { kernel.reduceSigned(left, AsVector[int32](AsBytes(left))) })
		}
	}
}
