package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// hashShardSum hashes the digests of the tiles of sum, so that decodeCodeword can compute them in any order.
func hashShardSum(domain wire.Domain, sum []uint32) wire.Digest {
	var tileDigests []wire.Digest
	for tile := range slices.Chunk(sum, prg.TileLength) {
		tileDigests = append(tileDigests, hashTile(domain, tile))
	}
	return hashTileDigests(domain, tileDigests)
}

func hashTile(domain wire.Domain, tile []uint32) wire.Digest {
	return domain.HashBulk("shard-sum-tile", field.AsBytes(tile))
}

func hashTileDigests(domain wire.Domain, tileDigests []wire.Digest) wire.Digest {
	return domain.Hash("shard-sum", tileDigests)
}

// decodeCodeword returns the vector and the digests of the shards of the codeword through the first k of sums.
func decodeCodeword(domain wire.Domain, layout dispersal.Layout, sums [][]uint32) ([]uint32, []wire.Digest) {
	shardLength := layout.GetShardLength()
	tileCount := (shardLength + prg.TileLength - 1) / prg.TileLength
	padded := make([]uint32, layout.RowCount*shardLength)
	tileDigests := make([]wire.Digest, len(sums)*tileCount)
	// All shards together are three times the model, so a worker holds only one tile of each.
	parallel.ForEachRange(shardLength, prg.TileLength, func(start, end int) {
		tiles := make([][]uint32, len(sums))
		for index, sum := range sums {
			if sum != nil {
				tiles[index] = sum[start:end]
			}
		}
		// This layout has no padding, so Decode keeps that of the last row.
		tileLayout := dispersal.NewLayout(layout.RowCount*(end-start), len(sums))
		for index, tile := range tileLayout.Encode(tileLayout.Decode(tiles)) {
			tileDigests[index*tileCount+start/prg.TileLength] = hashTile(domain, tile)
			if index < layout.RowCount {
				copy(padded[index*shardLength+start:], tile)
			}
		}
	})
	var digests []wire.Digest
	for shardDigests := range slices.Chunk(tileDigests, tileCount) {
		digests = append(digests, hashTileDigests(domain, shardDigests))
	}
	return padded[:layout.ParameterCount], digests
}
