package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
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
			encoding, Weight{sampleCount, totalSampleCount, 0}, source))
		for index, value := range update {
			aggregate[index] += value
		}
	}
	next, _ := manifest.ApplyOptimizer(Optimizer{}, TrainingState{Model: global}, aggregate, encoding,
		Weight{totalSampleCount, totalSampleCount, 0}, passedTest)
	if minimum := slices.Min(readValues(next.Model, "table")); minimum < 0 {
		t.Errorf("the minimum is %g, expected at least 0", minimum)
	}
}

// The tensor has both signs, as a covariance has beside its diagonal, and each element falls to zero at all sites.
func TestNoElementGetsASignThatAllSitesLack(t *testing.T) {
	for _, hasF32Digits := range []bool{true, false} {
		if !hasF32Digits {
			disableF32Digits(t)
		}
		for _, dtype := range floatTypes {
			for _, memberCount := range []int{3, 70} {
				random := rand.New(rand.NewPCG(1, 1))
				initial := make([]float64, 203)
				for index := range initial {
					initial[index] = float64(index%2*2-1) * math.Pow(10, 4-8*random.Float64())
				}
				consortium := newTestConsortium(buildFile(nil, newTensor("table", dtype, initial...)))
				zeros := buildFile(nil, newTensor("table", dtype, make([]float64, len(initial))...))
				consortium.applyRound(slices.Repeat([][]byte{zeros}, memberCount)...)
				for index, actual := range readValues(consortium.global, "table") {
					if actual*initial[index] < 0 || math.Abs(actual) > 0.1 {
						t.Fatalf("%s, memberCount=%d: %g fell to %g, expected about 0 with the same sign",
							dtype, memberCount, initial[index], actual)
					}
				}
			}
		}
	}
}

// Each step is two units, which is within the overshoot of four workstations.
func TestValueThatHasStoppedAtZeroMovesOn(t *testing.T) {
	disableF32Digits(t)
	const unit = 0x1p-26
	manifest, global := inferModel(buildFile(nil, newTensor("table", safetensors.F32, unit)))
	for _, expected := range []float64{0, -2 * unit, -4 * unit} {
		global, _ = manifest.ApplyAggregate(global, []int32{-2}, newPlainEncoding(1, 4), Weight{1, 1, 0}, passedTest)
		if actual := readValues(global, "table")[0]; actual != expected {
			t.Errorf("value=%g, expected %g", actual, expected)
		}
	}
}
