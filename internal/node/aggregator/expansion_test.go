package aggregator

import (
	"slices"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/prg"
)

func TestExpandedSegmentsEqualThoseOfTheWholeMask(t *testing.T) {
	const validatorCount, rowCount = 7, 3
	masks := prg.NewMaskSet([]prg.Term{{}, {Seed: prg.Seed{1}, IsNegative: true}})
	for _, parameterCount := range []int{1, rowCount*maxWholeShardLength - 1, 2 * rowCount * maxWholeShardLength} {
		expected := make([]uint32, parameterCount)
		masks.AddTo(expected, 0)
		layout := dispersal.NewLayout(parameterCount, validatorCount)
		expandMasks := newMaskExpander(masks, layout)
		// The second pass requires that clearing a result, which the caller owns, has changed no later one.
		for _, part := range slices.Repeat(newStripes(layout, 5), 2) {
			for _, segment := range part.segments {
				actual := expandMasks(segment.start, segment.end, new(atomic.Bool))
				if !slices.Equal(actual, expected[segment.start:segment.end]) {
					t.Fatalf("parameterCount=%d: the masks of segment %v differ", parameterCount, segment)
				}
				clear(actual)
			}
		}
	}
}
