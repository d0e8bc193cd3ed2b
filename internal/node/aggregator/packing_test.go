package aggregator

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPackedValuesAreRestoredAndTakeOnlyTheirBits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bitCount := rapid.IntRange(1, 32).Draw(t, "bitCount")
		largest := int32(1<<(bitCount-1) - 1)
		expected := rapid.SliceOf(rapid.Int32Range(-largest-1, largest)).Draw(t, "values")
		packed := packValues(expected)
		actual := make([]int32, len(expected))
		unpackValues(actual, packed)
		if maxBytes := len(expected)*bitCount/8 + 10; !slices.Equal(actual, expected) || len(packed) > maxBytes {
			t.Fatalf("%d bytes hold %v, expected at most %d with %v", len(packed), actual, maxBytes, expected)
		}
	})
}
