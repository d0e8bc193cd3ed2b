package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// Half of the values decay to about one integer unit, as an optimizer's second moments of dead neurons do.
func TestDecayingValuesStayNonNegative(t *testing.T) {
	disableF32Digits(t)
	const length, roundCount = 2000, 30
	for _, memberCount := range []int{4, 40} {
		random := rand.New(rand.NewPCG(1, 1))
		initial := make([]float64, length)
		for index := range initial {
			initial[index] = math.Pow(10, -9*random.Float64())
		}
		consortium := newTestConsortium(buildTable(initial))
		for round := 1; round <= roundCount; round++ {
			consortium.trainTable(memberCount, func(_, index int, global float64) float64 {
				if index%2 == 0 {
					return 0.5 + random.Float64()
				}
				return (0.2 + 0.4*random.Float64()) * global
			})
			if minimum := slices.Min(readValues(consortium.global, "table")); minimum < 0 {
				t.Errorf("memberCount=%d, round=%d: minimum=%g, expected at least 0", memberCount, round, minimum)
				break
			}
		}
	}
}

func TestFallingValuesStayNonNegativeWithUnequalWeights(t *testing.T) {
	disableF32Digits(t)
	const length, totalSampleCount = 8000, 12030
	sampleCounts := []uint64{4000, 4000, 4000, 30}
	random := rand.New(rand.NewPCG(1, 1))
	initial := make([]float64, length)
	for index := range initial {
		initial[index] = math.Pow(10, -6*random.Float64())
	}
	manifest, global := inferModel(buildTable(initial))
	encoding, source := newDefaultEncoding(), rand.NewChaCha8([32]byte{})
	encoding.MemberCount = len(sampleCounts)
	encoding.NormLimit = 100
	update, aggregate := make([]int32, length), make([]int32, length)
	for _, sampleCount := range sampleCounts {
		requireValue(manifest.EncodeUpdate(update, global, buildTable(make([]float64, length)),
			encoding, Weight{sampleCount, totalSampleCount}, source))
		for index, value := range update {
			aggregate[index] += value
		}
	}
	next, _ := manifest.ApplyOptimizer(Optimizer{}, TrainingState{Model: global}, aggregate, encoding,
		Weight{totalSampleCount, totalSampleCount}, passedTest)
	knownissue.ExpectFailure(t, "a workstation of small weight rounds a value below zero", func() error {
		if minimum := slices.Min(readValues(next.Model, "table")); minimum < 0 {
			return fmt.Errorf("the minimum is %g, expected at least 0", minimum)
		}
		return nil
	})
}
