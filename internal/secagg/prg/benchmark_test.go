package prg

import (
	"fmt"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
)

func BenchmarkAddTo(b *testing.B) {
	for _, kernel := range kernels {
		for _, size := range []struct{ termCount, length int }{{60, 5_000_000}, {9000, chunkLength}, {1, chunkLength}} {
			b.Run(fmt.Sprintf("%s/terms=%d/length=%d", kernel.name, size.termCount, size.length), func(b *testing.B) {
				set, vector := kernel.newMaskSet(generateTerms(size.termCount)), make([]uint32, size.length)
				b.SetBytes(int64(size.termCount * size.length * field.ElementSize))
				for b.Loop() {
					set.AddTo(vector, 0)
				}
			})
		}
	}
}

func BenchmarkAddToParallel(b *testing.B) {
	terms := generateTerms(9000)
	for _, length := range []int{50_000, 5_000_000} {
		b.Run(fmt.Sprintf("length=%d", length), func(b *testing.B) {
			vector := make([]uint32, length)
			b.SetBytes(int64(len(terms) * length * field.ElementSize))
			for b.Loop() {
				NewMaskSet(terms).AddToParallel(vector, 0, new(atomic.Bool))
			}
		})
	}
}
