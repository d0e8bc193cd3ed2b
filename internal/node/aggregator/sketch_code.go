package aggregator

import (
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// sketchCode gives the sketch of each hospital's masked sum without decoding that sum.
//
// A vector has k rows, and its sketch is the sum over j of block j of the matrix times row j. A shard mixes all rows,
// so a validator multiplies its shard by every block. Those products are shards of a codeword themselves, whose row j
// holds every block times row j of the vector.
type sketchCode struct {
	// update is the layout of an update, and products that of the products.
	update, products dispersal.Layout
}

func newSketchCode(update dispersal.Layout) sketchCode {
	shardLength := protocol.ComputeSketchShardBytes(update) / field.ElementSize
	return sketchCode{update: update, products: dispersal.NewLayout(update.RowCount*shardLength, update.ShardCount)}
}

// computeShard returns the products by block and then by hospital. shards lists the shards of each hospital's batches.
func (code sketchCode) computeShard(matrix sketch.Matrix, shards [][][]uint32) []uint32 {
	sources := make([]sketch.Source, len(shards))
	for hospital, batches := range shards {
		sources[hospital] = func(tile []uint32, offset int) {
			for _, shard := range batches {
				field.AddVector(tile, shard[offset:][:len(tile)])
			}
		}
	}
	rowLength := code.update.GetShardLength()
	products := make([]uint32, 0, code.products.GetShardLength())
	for block := range code.update.RowCount {
		// A faulty batch can have nonzero padding, which the aggregate leaves out too.
		length := max(0, min(rowLength, code.update.ParameterCount-block*rowLength))
		for _, product := range matrix.ComputeSketches(sources, block*rowLength, length) {
			products = append(products, product[:]...)
		}
	}
	return products
}

// decodeSketches returns each hospital's sketch if k+f of the untrusted shards lie on one codeword, and otherwise nil.
// secret is unknown to their senders.
func (code sketchCode) decodeSketches(shards [][]uint32, secret wire.Digest) []sketch.Sketch {
	decoder := code.products.NewSumDecoder(secret)
	fingerprints := make([][]uint32, len(shards))
	for index, shard := range shards {
		fingerprints[index], _ = decoder.Fingerprint(shard) // A malformed shard counts as absent.
	}
	rows := decodeConsistent(code.products, decoder, shards, fingerprints)
	if rows == nil {
		return nil
	}
	sketches := make([]sketch.Sketch, code.update.ShardCount)
	for block := range code.update.RowCount {
		row := rows[block*code.products.GetShardLength():]
		for hospital := range sketches {
			product := sketch.Sketch(row[(block*len(sketches)+hospital)*sketch.RowCount:])
			sketches[hospital] = sketches[hospital].Add(product)
		}
	}
	return sketches
}
