package aggregator

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// newPaddedCodeword returns the shards of a random vector, whose padding is not zero.
func newPaddedCodeword(layout dispersal.Layout) [][]uint32 {
	padded := make([]uint32, layout.RowCount*layout.GetShardLength())
	prg.NewMaskSet([]prg.Term{{}}).AddTo(padded, 0)
	return dispersal.NewLayout(len(padded), layout.ShardCount).Encode(padded)
}

func TestCodewordOfSeveralTilesHasTheDigestsOfAllShards(t *testing.T) {
	layout := dispersal.NewLayout(10*prg.TileLength, 7)
	shards := newPaddedCodeword(layout)
	wrong := make([]uint32, layout.GetShardLength())
	sums := [][]uint32{nil, shards[1], nil, shards[3], shards[4], wrong, nil}
	const firstColumn = 5
	columnCount := layout.GetShardLength() - firstColumn
	actual := decodeCodeword(wire.Domain{}, layout.RowCount, sums, firstColumn, columnCount)
	var expected []uint32
	for _, row := range shards[:layout.RowCount] {
		expected = append(expected, row[firstColumn:]...)
	}
	if !slices.Equal(actual.rows, expected) {
		t.Error("the decoded rows differ from the encoded ones")
	}
	for index, shard := range shards {
		if expected := hashShardSum(wire.Domain{}, shard[firstColumn:]); actual.digests[index] != expected {
			t.Errorf("shard %d has digest %v, expected %v", index, actual.digests[index], expected)
		}
	}
}

func BenchmarkDecodeCodeword(b *testing.B) {
	layout := dispersal.NewLayout(5_000_000, 60)
	sums := newPaddedCodeword(layout)
	clear(sums[:30])
	for b.Loop() {
		decodeCodeword(wire.Domain{}, layout.RowCount, sums, 0, layout.GetShardLength())
	}
}
