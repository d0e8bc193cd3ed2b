package aggregator

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// inlineHost runs each job at once, at a fixed time.
type inlineHost struct {
	host.Host
	now time.Time
}

func (inline inlineHost) Now() time.Time { return inline.now }

func (inlineHost) Go(work func() func()) { work()() }

func TestSlowCloseSketchesOnlyTheStripesThatItsExpansionDidNot(t *testing.T) {
	const parameterCount = 2*stripeAlignment + 5
	terms := make([][]prg.Term, 2)
	for index := range byte(eagerMasksPerMember) {
		terms[index%2] = append(terms[index%2], prg.Term{Seed: prg.Seed{index}})
	}
	sketcher := newMaskSketcher(wire.Digest{1}, terms, 1)
	if !sketcher.isEager || newMaskSketcher(wire.Digest{1}, terms, 2).isEager {
		t.Fatalf("expected isEager with %d masks for 1 member, and not for 2", eagerMasksPerMember)
	}
	aggregator := &Aggregator{stripes: newStripes(parameterCount, 4), sketches: sketchCollector{sketcher: sketcher}}
	aggregator.RequestUpdate = func(time.Duration) {}

	expanded := aggregator.stripes[1]
	values := make([]uint32, expanded.end-expanded.start)
	expectedValues := slices.Clone(values)
	expanded.hospitalSketches = sketcher.expandAndSketch(values, expanded.start)
	prg.NewMaskSet(slices.Concat(terms...)).AddTo(expectedValues, expanded.start)
	if !slices.Equal(values, expectedValues) {
		t.Error("the stripe is not the sum of the masks")
	}
	expanded.end = expanded.start // A second expansion would now leave the stripe out.

	aggregator.Host = inlineHost{now: aggregator.closedAt.Add(30 * time.Second)}
	aggregator.updateMaskSketches()
	if aggregator.sketches.maskSketches != nil {
		t.Error("a close of 30s without an investigation has sketched the masks")
	}
	aggregator.Host = inlineHost{now: aggregator.closedAt.Add(time.Minute)}
	aggregator.updateMaskSketches()
	sources := []sketch.Source{prg.NewMaskSet(terms[0]).AddTo, prg.NewMaskSet(terms[1]).AddTo}
	if !slices.Equal(aggregator.sketches.maskSketches, sketcher.matrix.ComputeSketches(sources, 0, parameterCount)) {
		t.Error("after 1m the sketches are not those of the hospitals' masks")
	}
}
