package layerproof

import (
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// projection is the sketch Sk = S₂·S₁ of one batch challenge. S₁ maps each row of the erasure code by the same matrix,
// so it commutes with that code, and a validator can check it against its shard.
type projection struct {
	layout    dispersal.Layout
	challenge wire.Digest
}

// applyStage multiplies the first length elements of each source by the matrix of stage.
func (projection projection) applyStage(stage int, sources []sketch.Source, length int) []normproof.Sketch {
	sketches := make([]normproof.Sketch, len(sources))
	parallel.ForEach(normproof.SketchLength/sketch.RowCount, func(block int) {
		matrix := sketch.NewMatrix(wire.Domain{}.Hash("layer-sketch", projection.challenge, stage, block))
		for index, part := range matrix.ComputeSketches(sources, 0, length) {
			copy(sketches[index][block*sketch.RowCount:], part[:])
		}
	})
	return sketches
}

// listRows returns the rows of vector minus all of subtracted. A short row is padded with zeros.
func (projection projection) listRows(vector []uint32, subtracted ...[]uint32) []sketch.Source {
	rows := make([]sketch.Source, projection.layout.RowCount)
	for index := range rows {
		rowStart := index * projection.layout.GetShardLength()
		rows[index] = func(tile []uint32, offset int) {
			start := min(rowStart+offset, len(vector))
			tile = tile[:copy(tile, vector[start:])]
			for _, other := range subtracted {
				field.SubtractVector(tile, other[start:][:len(tile)])
			}
		}
	}
	return rows
}

// sketchRows returns S₁ of each of rows in sequence.
func (projection projection) sketchRows(rows []sketch.Source) (rowSketches []uint32) {
	for _, rowSketch := range projection.applyStage(1, rows, projection.layout.GetShardLength()) {
		rowSketches = append(rowSketches, rowSketch[:]...)
	}
	return rowSketches
}

// compressRows returns S₂ of each vector whose row sketches are in rowSketches.
func (projection projection) compressRows(rowSketches []uint32) []normproof.Sketch {
	length := projection.layout.RowCount * normproof.SketchLength
	var sources []sketch.Source
	for vector := range slices.Chunk(rowSketches, length) {
		sources = append(sources, sketch.NewVectorSource(vector))
	}
	return projection.applyStage(2, sources, length)
}

// computeSketches returns Sk of each of vectors, which are results of listRows. They share the matrix's expansion.
func (projection projection) computeSketches(vectors ...[]sketch.Source) []normproof.Sketch {
	return projection.compressRows(projection.sketchRows(slices.Concat(vectors...)))
}
