package aggregator

import (
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// An investigation needs the sketch of each hospital's masks, but only the aggregate shows whether there is one. Two
// rules keep a second expansion of all masks out of the close bound (journal/close-bound.md).
const (
	// From eagerMasksPerMember masks for each member of the roster, a stripe is sketched while it is expanded. That
	// adds a tenth to its time at most. With 5% dropouts there are 4, and in the worst case 35.
	eagerMasksPerMember = 8
	// A close that has lasted slowCloseTime waits for repairs, so the cores are free to sketch the other stripes.
	slowCloseTime = time.Minute
)

// maskSketcher sketches the masks of each hospital. It is immutable, and its methods run outside the event loop.
type maskSketcher struct {
	matrix sketch.Matrix
	// getMasks returns them by hospital. They never include a mask between two credited members.
	getMasks func() []*prg.MaskSet
	isEager  bool
}

func newMaskSketcher(seed wire.Digest, hospitalTerms [][]prg.Term, memberCount int) *maskSketcher {
	termCount := 0
	for _, terms := range hospitalTerms {
		termCount += len(terms)
	}
	return &maskSketcher{
		matrix:  sketch.NewMatrix(seed),
		isEager: termCount >= eagerMasksPerMember*memberCount,
		getMasks: sync.OnceValue(func() (sets []*prg.MaskSet) {
			for _, terms := range hospitalTerms {
				sets = append(sets, prg.NewMaskSet(terms))
			}
			return sets
		}),
	}
}

// sketchRange returns each hospital's sketch of elements [start, end). It adds those elements to sum, if not nil.
func (sketcher *maskSketcher) sketchRange(start, end int, sum []uint32) []sketch.Sketch {
	var sources []sketch.Source
	for _, masks := range sketcher.getMasks() {
		sources = append(sources, func(tile []uint32, offset int) {
			masks.AddTo(tile, start+offset)
			if sum != nil {
				field.AddVector(sum[offset:][:len(tile)], tile)
			}
		})
	}
	return sketcher.matrix.ComputeSketches(sources, start, end-start)
}

// expandAndSketch adds the masks from element start on to values, and returns each hospital's sketch of that range.
func (sketcher *maskSketcher) expandAndSketch(values []uint32, start int) []sketch.Sketch {
	tiles := slices.Collect(slices.Chunk(values, prg.TileLength))
	parts := make([][]sketch.Sketch, len(tiles))
	parallel.ForEach(len(tiles), func(index int) {
		tileStart := start + index*prg.TileLength
		parts[index] = sketcher.sketchRange(tileStart, tileStart+len(tiles[index]), tiles[index])
	})
	return addSketches(parts)
}

// completeSketches fills the elements of parts, which is by stripe, that are nil. It returns their sum.
func (sketcher *maskSketcher) completeSketches(stripes []*stripe, parts [][]sketch.Sketch) []sketch.Sketch {
	parallel.ForEach(len(parts), func(index int) {
		if parts[index] == nil {
			parts[index] = sketcher.sketchRange(stripes[index].start, stripes[index].end, nil)
		}
	})
	return addSketches(parts)
}

func addSketches(parts [][]sketch.Sketch) []sketch.Sketch {
	sums := make([]sketch.Sketch, len(parts[0]))
	for _, part := range parts {
		for hospital := range sums {
			sums[hospital] = sums[hospital].Add(part[hospital])
		}
	}
	return sums
}

// updateMaskSketches sketches the stripes that have no sketch yet, once.
func (aggregator *Aggregator) updateMaskSketches() {
	collector := &aggregator.sketches
	if collector.sketcher == nil || collector.isSketchingMasks || aggregator.isExpanding {
		return
	}
	isWaiting := !aggregator.isPublishing && aggregator.Host.Now().Sub(aggregator.closedAt) >= slowCloseTime
	if collector.vote == nil && !isWaiting {
		return
	}
	collector.isSketchingMasks = true
	var parts [][]sketch.Sketch
	for _, part := range aggregator.stripes {
		parts = append(parts, part.hospitalSketches)
	}
	aggregator.runWork(func() func() {
		sketches := collector.sketcher.completeSketches(aggregator.stripes, parts)
		return func() { collector.maskSketches = sketches }
	})
}
