package differential

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// The expected values are from RdpAccountant of dp-accounting 0.7.0, for 100 Gaussian events and 60,000 orders.
func TestEpsilonAgreesWithDPAccounting(t *testing.T) {
	for _, test := range []struct {
		rho             Decimal
		delta, expected float64
	}{
		{1000, 1e-5, 0.0034567}, {1000, 1e-12, 0.0085468}, {305_560, 1e-7, 0.1102980},
		{30_557_000, 1e-5, 1.0000072}, {30_557_000, 1e-7, 1.2458954}, {30_557_000, 1e-12, 1.7175891},
		{200_000_000, 1e-5, 2.8136322}, {1_229_715_000, 1e-5, 8.0000019}, {1_229_715_000, 1e-7, 9.4568872},
		{20 * One, 1e-5, 48.7545223}, {20 * One, 1e-12, 65.7342507},
	} {
		actual := ComputeEpsilon(test.rho, test.delta)
		if math.Abs(actual-test.expected) > 1e-6 || FormatEpsilon(test.rho, test.delta) < actual {
			t.Errorf("rho=%v, delta=%g: epsilon is %.7f, expected %.7f, and no less in its display",
				test.rho, test.delta, actual, test.expected)
		}
		if rho := FindRho(actual, test.delta); rho != test.rho {
			t.Errorf("FindRho(%g, %g)=%v, expected %v", actual, test.delta, rho, test.rho)
		}
	}
}

// The expected values are from an independent implementation in Python's fractions.
func TestCalibrationHasKnownValues(t *testing.T) {
	calibration := Calibration{ParameterCount: 5_000_000, RoundRho: 305_560, Coverage: 41 * 850_000_000}
	weights := slices.Repeat([][]uint64{slices.Repeat([]uint64{1250}, 40)}, 60)
	clipScale, err := calibration.FindClipScale(weights, BudgetLimits{Total: 94_906_265})
	variance := calibration.ComputeVariance(clipScale, 40)
	budget := ComputeSignalNorm(clipScale, 1250) + ComputeNoiseNorm(variance, calibration.ParameterCount)
	// Rounding the variance up to 2⁻⁸ costs a few steps of the scale.
	if err != nil || clipScale > 680_892 || clipScale < 680_880 || budget != 39_544 ||
		math.Abs(float64(variance)/(1<<VarianceBits)-127.79) > 0.01 {
		t.Errorf("clipScale=%d, variance=%d, budget=%d, err=%v; expected 680892, 127.79·256 and 39544",
			clipScale, variance, budget, err)
	}
	calibration.ParameterCount = 200_000_000
	calibration.RoundRho *= 10
	_, err = calibration.FindClipScale(weights, BudgetLimits{Total: 94_906_265})
	if err == nil || !strings.Contains(err.Error(), "does not fit") {
		t.Errorf("200 million parameters have the error %v, expected that they do not fit", err)
	}
}

func TestClipScaleRespectsTheLimitOfABatch(t *testing.T) {
	calibration := Calibration{ParameterCount: 1_000_000, RoundRho: 305_560, Coverage: One}
	limits := BudgetLimits{Total: 1 << 30, Batch: 500_000, BatchSize: 2}
	clipScale, err := calibration.FindClipScale([][]uint64{{1, 5000, 9000}, {1}}, limits)
	computeBudget := func(clipScale uint64) uint64 {
		return ComputeSignalNorm(clipScale, 5000) + ComputeSignalNorm(clipScale, 9000) +
			2*ComputeNoiseNorm(calibration.ComputeVariance(clipScale, 3), calibration.ParameterCount)
	}
	if err != nil || computeBudget(clipScale) > limits.Batch || computeBudget(clipScale+1) <= limits.Batch {
		t.Errorf("clipScale=%d has the budget %d and err=%v, expected the largest within %d",
			clipScale, computeBudget(clipScale), err, limits.Batch)
	}
}

func FuzzDecimal(f *testing.F) {
	for _, text := range []string{"0", "1", "0.85", "10.000000001", "0.0000000001", "-1", "1e-5", "01", "1.", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var decimal Decimal
		if decimal.UnmarshalText([]byte(text)) != nil {
			return
		}
		if strings.Contains(text, ".") {
			text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		}
		if decimal.String() != text {
			t.Errorf("%q is parsed as %v", text, decimal)
		}
	})
}
