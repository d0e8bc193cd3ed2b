package aggregator

import (
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	golden.Compare(t, golden.Vectors{
		"hash/aggregate-stripe": hashStripe(*golden.NewSample[wire.Domain](), []byte{1}),
		"hash/shard-sum-tile":   hashTile(*golden.NewSample[wire.Domain](), []uint32{1}),
		"hash/shard-sum":        hashShardSum(*golden.NewSample[wire.Domain](), []uint32{1}),
	})
}
