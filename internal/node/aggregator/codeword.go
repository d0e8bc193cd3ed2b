package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// hashShardSum hashes the digests of the tiles of sum, which is the columns of one stripe, so that decodeCodeword can
// compute them in any order.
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

// codeword is a range of columns of the code.
type codeword struct {
	// rows holds the k rows in sequence, with their padding.
	rows []uint32
	// digests holds hashShardSum of each shard.
	digests []wire.Digest
}

// decodeCodeword returns columnCount columns, from firstColumn, of the codeword through the first k of sums.
func decodeCodeword(domain wire.Domain, rowCount int, sums [][]uint32, firstColumn, columnCount int) codeword {
	tileCount := (columnCount + prg.TileLength - 1) / prg.TileLength
	decoded := codeword{rows: make([]uint32, rowCount*columnCount)}
	tileDigests := make([]wire.Digest, len(sums)*tileCount)
	// All shards together are three times the rows, so a worker holds only one tile of each.
	parallel.ForEachRange(columnCount, prg.TileLength, func(start, end int) {
		tiles := make([][]uint32, len(sums))
		for index, sum := range sums {
			if sum != nil {
				tiles[index] = sum[firstColumn+start : firstColumn+end]
			}
		}
		// This layout has no padding, so Decode keeps that of the last row.
		tileLayout := dispersal.NewLayout(rowCount*(end-start), len(sums))
		for index, tile := range tileLayout.Encode(tileLayout.Decode(tiles)) {
			tileDigests[index*tileCount+start/prg.TileLength] = hashTile(domain, tile)
			if index < rowCount {
				copy(decoded.rows[index*columnCount+start:], tile)
			}
		}
	})
	for shardDigests := range slices.Chunk(tileDigests, tileCount) {
		decoded.digests = append(decoded.digests, hashTileDigests(domain, shardDigests))
	}
	return decoded
}
