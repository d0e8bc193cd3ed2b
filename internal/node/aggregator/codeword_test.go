package aggregator

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// newPaddedCodeword returns a random vector and its shards, whose padding is not zero.
func newPaddedCodeword(layout dispersal.Layout) (vector []uint32, shards [][]uint32) {
	padded := make([]uint32, layout.RowCount*layout.GetShardLength())
	prg.NewMaskSet([]prg.Term{{}}).AddTo(padded, 0)
	return padded[:layout.ParameterCount], dispersal.NewLayout(len(padded), layout.ShardCount).Encode(padded)
}

func TestCodewordOfSeveralTilesHasTheDigestsOfAllShards(t *testing.T) {
	layout := dispersal.NewLayout(10*prg.TileLength, 7)
	expected, shards := newPaddedCodeword(layout)
	wrong := make([]uint32, layout.GetShardLength())
	sums := [][]uint32{nil, shards[1], nil, shards[3], shards[4], wrong, nil}
	actual, digests := decodeCodeword(wire.Domain{}, layout, sums)
	if !slices.Equal(actual, expected) {
		t.Error("the decoded vector differs from the encoded one")
	}
	for index, shard := range shards {
		if expected := hashShardSum(wire.Domain{}, shard); digests[index] != expected {
			t.Errorf("shard %d has digest %v, expected %v", index, digests[index], expected)
		}
	}
}

func BenchmarkDecodeCodeword(b *testing.B) {
	layout := dispersal.NewLayout(5_000_000, 60)
	_, sums := newPaddedCodeword(layout)
	clear(sums[:30])
	for b.Loop() {
		decodeCodeword(wire.Domain{}, layout, sums)
	}
}
