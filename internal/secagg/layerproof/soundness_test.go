package layerproof

import (
	"math"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/normproof"
)

// These functions evaluate the bounds of journal/soundness-of-the-norm-test.md. Lengths are in units of the limit B.

const soundnessGridSize = 100

// boundGaussianMean bounds the mean of exp(−rate·s²), made periodic in period, for s = ⟨ε, y⟩. ε is a row of a sketch
// matrix, and y any vector with at least squaredNorm whose elements are within period/2.
func boundGaussianMean(rate, period, squaredNorm float64) (bound float64) {
	var coefficients []float64
	for frequency := 0.0; frequency*math.Pi/period < 6*math.Sqrt(rate); frequency++ {
		angle := math.Pi * frequency / period
		exponent := angle * angle / rate
		coefficients = append(coefficients, min(2, frequency+1)*math.Sqrt(math.Pi/rate)/period*math.Exp(-exponent))
	}
	for index := 1; index <= soundnessGridSize; index++ {
		element := period / 2 * math.Pow(float64(index)/soundnessGridSize, 2)
		var mean float64
		for frequency, coefficient := range coefficients {
			cosine := math.Cos(math.Pi * float64(frequency) * element / period)
			mean += coefficient * math.Pow(cosine*cosine, max(1, squaredNorm/(element*element)))
		}
		bound = max(bound, mean)
	}
	return bound
}

// boundLowerTail bounds the probability that the sketch of such a vector has a mean square of at most meanSquare.
func boundLowerTail(period, squaredNorm, meanSquare float64) float64 {
	bound := 1.0
	for rate := 0.02 / meanSquare; rate < 0.6/meanSquare; rate *= 1.15 {
		bound = min(bound, math.Exp(rate*meanSquare)*boundGaussianMean(rate, period, squaredNorm))
	}
	return math.Pow(bound, normproof.SketchLength)
}

// boundAcceptance bounds the probability that both stages map a vector of at least norm to a sketch within the limit.
func boundAcceptance(period, norm float64) (probability float64) {
	secondStage := 1.0
	for meanSquare := norm * norm / 100; meanSquare < norm*norm/2; meanSquare *= 1.04 {
		probability += boundLowerTail(period, norm*norm, meanSquare) * secondStage
		secondStage = boundLowerTail(period, normproof.SketchLength*meanSquare, 1)
	}
	return probability + secondStage
}

func TestVectorOfAnyShapeAtSixBudgetsFailsTheNormTest(t *testing.T) {
	t.Parallel()
	minPeriod := float64(field.Modulus) / (budgetFactor * MaxBatchBudget)
	for _, period := range []float64{minPeriod, 2 * minPeriod} {
		if actual := math.Log2(boundAcceptance(period, 6.0/budgetFactor)); !(actual <= -64) {
			t.Errorf("period=%.1f: the bound at 6 budgets is 2^%.1f, expected at most 2^-64", period, actual)
		}
	}
}
