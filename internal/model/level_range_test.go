package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// checkMomentsAreResolved returns an error if a workstation's F64 values have a relative error above tolerance.
func checkMomentsAreResolved(tolerance float64, expected ...float64) error {
	consortium := newTestConsortium(buildFile(nil, newTensor("moments", safetensors.F64, 0, 0, 0)))
	for range 2 { // The first round sets the level.
		consortium.applyRound(buildFile(nil, newTensor("moments", safetensors.F64, expected...)))
	}
	for index, actual := range readValues(consortium.global, "moments") {
		if math.Abs(actual/expected[index]-1) > tolerance {
			return fmt.Errorf("moments[%d]=%g, expected %g", index, actual, expected[index])
		}
	}
	return nil
}

// The tensor is XᵀX of 1,000 platelet counts per microliter and an intercept, and multiples of that.
func TestMomentsInRawUnitsAreNotClipped(t *testing.T) {
	for _, factor := range []float64{1, 1e6, 1e24} {
		if err := checkMomentsAreResolved(1e-6, 6.6e13*factor, 2.5e8*factor, 1000*factor); err != nil {
			t.Error(err)
		}
	}
}

func TestMomentsOverSixtyDecadesAreResolved(t *testing.T) {
	for _, smallest := range []float64{4e-3, 1e-6, -1e-48} {
		if err := checkMomentsAreResolved(1e-14, 4e12, 1, smallest); err != nil {
			t.Error(err)
		}
	}
}

// The feature scales span 10⁸, so the diagonal of the Hessian spans 16 decades. Its first global values are zeros.
func TestHessianIsResolvedOrReported(t *testing.T) {
	for _, test := range []struct {
		featureCount, memberCount int
		isResolved                bool
	}{{10, 2400, true}, {100, 60, true}, {512, 4, true}, {100, 2400, false}, {600, 4, false}} {
		expected := make([]float64, test.featureCount*test.featureCount)
		getScale := func(feature int) float64 { return math.Pow(1e8, float64(feature)/float64(test.featureCount-1)) }
		for index := range expected {
			expected[index] = 1e-5 * getScale(index/test.featureCount) * getScale(index%test.featureCount)
		}
		manifest, global := inferModel(buildF64(make([]float64, len(expected))...))
		encoding := Encoding{MemberCount: test.memberCount}
		encoding.NormLevels = NormLevels{ComputeNormLevel(math.Sqrt(sumFloatSquares(expected)))}
		weight := Weight{1, uint64(test.memberCount), 0}
		update := make([]int32, manifest.GetUpdateLength(nil))
		clipping := requireValue(manifest.EncodeUpdate(update, global, buildF64(expected...), encoding, weight,
			rand.NewChaCha8([32]byte{})))
		next, _ := manifest.ApplyAggregate(global, update, encoding, weight, passedTest)
		isResolved := slices.EqualFunc(readValues(next, "table"), expected, func(actual, expected float64) bool {
			return math.Abs(actual/expected-1) < 1e-12
		})
		isReported := len(clipping.UnresolvedTensors) > 0
		if isResolved != test.isResolved || isReported == isResolved {
			t.Errorf("%+v: isResolved=%t and isReported=%t", test, isResolved, isReported)
		}
	}
}
