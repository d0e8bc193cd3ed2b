package gaussian

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/prg"
)

// Each case draws 2²² words or more, so several need a suffix.
func TestFillSamplesMatchesThePortableLoop(t *testing.T) {
	for _, deviation := range []float64{MinDeviation, 32, 2000, MaxDeviation} {
		distribution := newDistribution(t, deviation)
		source, expectedSource := prg.NewWordStream([32]byte{2}), prg.NewWordStream([32]byte{2})
		for length := range 1500 {
			actual, expected := slices.Repeat([]int64{1}, length), make([]int64, length)
			distribution.FillSamples(actual, source)
			for range distribution.termCount {
				distribution.appendTerms(expected, expectedSource.DrawWords(length), expectedSource)
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("deviation=%g, length=%d: the samples differ from the portable loop's", deviation, length)
			}
		}
	}
}

func TestVectorKernelMatchesThePortableLoopAroundEachThreshold(t *testing.T) {
	const laneCount = 8
	distribution := newDistribution(t, MinDeviation)
	source := prg.NewWordStream([32]byte{})
	for index, column := range distribution.columns {
		for _, prefix := range []uint32{0, column.prefix - 1, column.prefix, column.prefix + 1, 1<<prefixBits - 1} {
			words := slices.Repeat([]uint32{1 << 31}, laneCount)
			word := prefix<<columnBits | uint32(index)
			words[index%laneCount] = word
			var actual, expected [laneCount]int64
			count := distribution.appendTermsAVX2(actual[:], words)
			distribution.appendTerms(expected[:count], words[:count], source)
			if actual != expected || count > 0 && word>>columnBits == column.prefix {
				t.Fatalf("word=%#x, threshold prefix=%#x: %d terms %d, expected %d, and none for an equal prefix",
					word, column.prefix, count, actual, expected)
			}
		}
	}
}
