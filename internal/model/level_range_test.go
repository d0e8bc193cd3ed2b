package model

import (
	"fmt"
	"math"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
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

func TestMomentsOverFifteenDecadesAreResolved(t *testing.T) {
	if err := checkMomentsAreResolved(0.01, 4e12, 1, 4e-3); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "an F64 tensor resolves about 15 decades", func() error {
		return checkMomentsAreResolved(0.01, 4e12, 1, 1e-6)
	})
}
