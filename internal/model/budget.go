package model

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/sketch"
)

// maxScale is the norm of the sum of a roster's largest updates, before rounding. At a larger scale, wraparound in
// the field would defeat the norm test.
const maxScale = 1 << 26

// Weight is the share of a workstation, or of a set of workstations, in the samples of a roster. Both counts take
// each workstation's samples only up to the roster's weight cap.
type Weight struct {
	SampleCount, TotalSampleCount uint64
}

func (weight Weight) validate() error {
	if weight.SampleCount == 0 || weight.SampleCount > weight.TotalSampleCount {
		return fmt.Errorf("sample count is %d, expected a value from 1 to the roster's total of %d",
			weight.SampleCount, weight.TotalSampleCount)
	}
	return nil
}

// splitMaxBudget divides sketch.MaxBudget into a scale, which the members share by weight, and an allowance for the
// rounding error of each. The allowance is ⌈√parameterCount/2⌉, unless all of those would exceed half the budget.
func (encoding Encoding) splitMaxBudget(parameterCount int) (scale, allowance uint64) {
	count := uint64(encoding.MemberCount)
	allowance = min(uint64(math.Ceil(math.Sqrt(float64(parameterCount))/2)), sketch.MaxBudget/2/count)
	// Each member's part of the scale is rounded up, which takes one more unit.
	return min(cmp.Or(encoding.ScaleLimit, maxScale), sketch.MaxBudget-count*(allowance+1)), allowance
}

// ComputeBudget returns the largest L2 norm of the encoded update of one of the roster's members, or 0 for
// an invalid weight. The budgets of all members add up to at most sketch.MaxBudget.
func (encoding Encoding) ComputeBudget(weight Weight, parameterCount int) uint64 {
	if weight.validate() != nil {
		return 0
	}
	scale, allowance := encoding.splitMaxBudget(parameterCount)
	high, low := bits.Mul64(weight.SampleCount, scale)
	share, remainder := bits.Div64(high, low, weight.TotalSampleCount)
	return share + min(remainder, 1) + allowance
}

// ComputeScaleLimit returns the ScaleLimit at which the budgets of memberCount members, who together have weight, add
// up to at most maxBudget. It is never above the encoding's present scale. maxBudget exceeds those members' allowances.
func (encoding Encoding) ComputeScaleLimit(weight Weight, memberCount, parameterCount int, maxBudget uint64) uint64 {
	scale, allowance := encoding.splitMaxBudget(parameterCount)
	share := maxBudget - uint64(memberCount)*(allowance+1)
	high, low := bits.Mul64(share, weight.TotalSampleCount)
	if high >= weight.SampleCount {
		return scale // The quotient would not fit 64 bits.
	}
	limit, _ := bits.Div64(high, low, weight.SampleCount)
	return min(scale, limit)
}

// ComputeCoordinateLimit returns an absolute value that all coordinates of an update may have within budget.
func ComputeCoordinateLimit(budget uint64, parameterCount int) int32 {
	return int32(budget / uint64(math.Ceil(math.Sqrt(float64(parameterCount)))))
}

// ComputeNorm returns the L2 norm of vector, rounded up.
func ComputeNorm(vector []int32) uint64 {
	parts := make([]big.Int, (len(vector)+chunkLength-1)/chunkLength)
	parallel.ForEachRange(len(vector), chunkLength, func(start, end int) {
		high, low := sumSquares(vector[start:end])
		part := &parts[start/chunkLength]
		part.Add(part.Lsh(part.SetUint64(high), 64), new(big.Int).SetUint64(low))
	})
	var sum big.Int
	for index := range parts {
		sum.Add(&sum, &parts[index])
	}
	if sum.Sign() == 0 {
		return 0
	}
	return sum.Sqrt(sum.Sub(&sum, big.NewInt(1))).Uint64() + 1
}

// CheckEncoded returns an error if the L2 norm of update exceeds budget.
func CheckEncoded(update []int32, budget uint64) error {
	if norm := ComputeNorm(update); norm > budget {
		return fmt.Errorf("the encoded update has norm %d, expected at most its budget of %d", norm, budget)
	}
	return nil
}

// NormTest is the decision on an aggregate.
type NormTest struct {
	// Norm is the aggregate's L2 norm, rounded up. Honest updates cannot raise it above Budget.
	Norm, Budget uint64
	// IsPassed is false if the aggregate must not be applied.
	IsPassed bool
}

// maxScaledBudgetCount is the multiple of its budget up to which an aggregate with two mask layers is scaled down and
// applied. Proofs let each update exceed its budget by less than this factor without a verdict, so a lower value would
// let a hospital void rounds unpunished.
const maxScaledBudgetCount = 6

// NewNormTest decides on an aggregate of norm, whose updates have the summed budget and maskLayerCount mask layers.
func NewNormTest(norm, budget uint64, maskLayerCount int) NormTest {
	maxNorm := budget
	if maskLayerCount > 1 {
		maxNorm *= maxScaledBudgetCount
	}
	return NormTest{Norm: norm, Budget: budget, IsPassed: norm <= maxNorm}
}
