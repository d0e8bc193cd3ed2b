package model

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
)

// Weight is the share of a workstation, or of a set of workstations, in the samples of a roster. Both counts take
// each workstation's samples only up to the roster's weight cap.
type Weight struct {
	SampleCount, TotalSampleCount uint64
	// NoiseVariance is that of each of their coordinates under differential privacy, with differential.VarianceBits
	// fraction bits.
	NoiseVariance uint64 `cbor:",omitempty"`
}

func (weight Weight) validate() error {
	if weight.SampleCount == 0 || weight.SampleCount > weight.TotalSampleCount {
		return fmt.Errorf("sample count is %d, expected a value from 1 to the roster's total of %d",
			weight.SampleCount, weight.TotalSampleCount)
	}
	return nil
}

// Budgets holds the limits on the encoded updates of one roster.
type Budgets struct {
	// The members share scale by weight. Each also gets allowance for its rounding errors, digits and invalid tallies.
	scale, allowance uint64
	// They share coordinateScale in the same way, so that no coordinate of their sum wraps around the field.
	coordinateScale, coordinateAllowance uint64
	// digitFormats has that of each of digitClasses.
	digitFormats [len(digitClasses)]digitFormat
	// grantedRequests have digits from requestedOffset on. requestedAllowance and tallyAllowance add to allowance.
	grantedRequests                    []digitRequest
	requestedOffset                    int
	requestedAllowance, tallyAllowance uint64
	// requestingMemberCount is the size of the roster if any digits are requested, and otherwise 0.
	requestingMemberCount uint64
	// packedScale is coordinateScale for the coordinates that packing packs.
	packedScale uint64
	packing     Packing
	// clipScale is Encoding.ClipScale. Unless it is 0, it replaces the scales and allowances.
	clipScale      uint64
	parameterCount int
	// unitsPerWeight is differential.Calibration.UnitsPerWeight.
	unitsPerWeight uint64
}

// NewBudgets depends on no limit of encoding, and on its levels only for a benchmark's model.
func (manifest *Manifest) NewBudgets(encoding Encoding) Budgets {
	budgets := Budgets{scale: manifest.computeScale(encoding.MemberCount)}
	if encoding.ClipScale != 0 {
		budgets.clipScale = encoding.ClipScale
		budgets.parameterCount = manifest.CountParameters()
		budgets.unitsPerWeight = max(1, uint64(manifest.MaxRowCount))
		return budgets
	}
	if manifest.IsSummed() {
		return manifest.newSummedBudgets()
	}
	budgets.applyPacking(manifest, encoding)
	budgets.raiseScale(manifest, encoding)
	if encoding.ScaleLimit != 0 {
		budgets.scale = min(budgets.scale, encoding.ScaleLimit)
	}
	for index, class := range digitClasses {
		format, allowance := class.chooseFormat(manifest, encoding.MemberCount, budgets.scale)
		budgets.digitFormats[index] = format
		budgets.coordinateAllowance = max(budgets.coordinateAllowance, maxCarry<<format.bitCount)
		budgets.allowance += allowance
	}
	budgets.allowance += computeRoundingAllowance(manifest.GetUpdateLength(encoding.Metrics)) +
		uint64(len(encoding.Metrics))*getInvalidTallyNorm(encoding.MemberCount)
	budgets.tallyAllowance = manifest.computeTallyAllowance(encoding)
	budgets.grantDigits(manifest, encoding)
	budgets.coordinateScale = field.Modulus/2 - uint64(encoding.MemberCount)*(budgets.coordinateAllowance+1)
	return budgets
}

// computeRoundingAllowance returns the largest root mean square of the norm of length rounding errors.
func computeRoundingAllowance(length int) uint64 {
	return uint64(math.Ceil(math.Sqrt(float64(length)) / 2))
}

// computePart returns the part of total that belongs to a valid weight, rounded up.
func (weight Weight) computePart(total uint64) uint64 {
	high, low := bits.Mul64(weight.SampleCount, total)
	part, remainder := bits.Div64(high, low, weight.TotalSampleCount)
	return part + min(remainder, 1)
}

// getFraction returns the share of weight as a number.
func (weight Weight) getFraction() float64 {
	return float64(weight.SampleCount) / float64(weight.TotalSampleCount)
}

// getScale returns the norm of the integers that encode an update at the limit, before rounding.
func (budgets Budgets) getScale(weight Weight) float64 {
	if budgets.clipScale != 0 {
		return math.Ldexp(float64(weight.SampleCount)*float64(budgets.clipScale), -differential.ScaleBits)
	}
	return float64(weight.getFraction() * float64(budgets.scale))
}

// ComputeBudget returns the largest L2 norm of the encoded update of a member, or 0 for an invalid weight.
func (budgets Budgets) ComputeBudget(weight Weight) uint64 {
	if weight.validate() != nil {
		return 0
	}
	if budgets.clipScale != 0 {
		return differential.ComputeSignalNorm(budgets.clipScale, weight.SampleCount*budgets.unitsPerWeight) +
			differential.ComputeNoiseNorm(weight.NoiseVariance, budgets.parameterCount)
	}
	return weight.computePart(budgets.scale) + budgets.allowance + budgets.tallyAllowance + budgets.requestedAllowance
}

// computeMaxCoordinate returns the largest magnitude in the encoded update of a member with a valid weight.
func (budgets Budgets) computeMaxCoordinate(weight Weight) uint64 {
	return weight.computePart(budgets.coordinateScale) + budgets.coordinateAllowance
}

// ComputeScaleLimit returns the ScaleLimit at which the budgets of memberCount members, who together have weight, add
// up to at most maxBudget. It is never above the present scale. maxBudget exceeds those members' allowances.
func (budgets Budgets) ComputeScaleLimit(weight Weight, memberCount int, maxBudget uint64) uint64 {
	share := maxBudget - uint64(memberCount)*(budgets.allowance+budgets.tallyAllowance+1)
	if divisor := requestedBudgetDivisor * budgets.requestingMemberCount; divisor != 0 {
		// At any scale, the requested digits of each member take at most that part of it.
		weight.SampleCount += uint64(memberCount)*weight.TotalSampleCount/divisor + 1
	}
	high, low := bits.Mul64(share, weight.TotalSampleCount)
	if high >= weight.SampleCount {
		return budgets.scale // The quotient would not fit 64 bits.
	}
	limit, _ := bits.Div64(high, low, weight.SampleCount)
	return min(budgets.scale, limit)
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

// CheckEncoded returns an error if update exceeds the budget of a valid weight, or could make a sum overflow.
func (budgets Budgets) CheckEncoded(update []int32, weight Weight) error {
	norm := ComputeNorm(update)
	if budget := budgets.ComputeBudget(weight); norm > budget {
		return fmt.Errorf("the encoded update has norm %d, expected at most its budget of %d", norm, budget)
	}
	if err := budgets.checkPackedRange(update, weight); err != nil {
		return err
	}
	limit := budgets.computeMaxCoordinate(weight)
	if norm <= limit || budgets.clipScale != 0 { // With noise, the budgets themselves add up to half of the field.
		return nil
	}
	if largest := max(int64(slices.Max(update)), -int64(slices.Min(update))); uint64(largest) > limit {
		return fmt.Errorf("the encoded update has a coordinate of magnitude %d, expected at most %d", largest, limit)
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
