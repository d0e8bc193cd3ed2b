package differential

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"sort"
)

const (
	// ScaleBits is the number of fraction bits of a clip scale, which is clip_norm in the integers of an update.
	ScaleBits = 16
	// VarianceBits is the number of fraction bits of a variance.
	VarianceBits = 8
	// MinVariance lets the rounding of a workstation's noisy value hide its fractional part.
	MinVariance = 9 << VarianceBits

	// At sufficientVariance, rounding adds 0.01% to the noise. A finer scale would only cost time and bytes.
	sufficientVariance = 1024 << VarianceBits
	// maxVariance exceeds every norm budget.
	maxVariance  = 1 << 62
	maxClipScale = 1 << (30 + ScaleBits)
	// The norm of the noise exceeds its mean by tailDeviationCount deviations with a probability below e⁻⁷².
	tailDeviationCount = 12
)

// Calibration holds what the noise of a round depends on, besides the members of its roster.
type Calibration struct {
	ParameterCount int
	RoundRho       Decimal
	// Coverage is the number of honest hospitals whose noise adds up to that which RoundRho needs.
	Coverage Decimal
	// UnitsPerWeight, unless it is 0, is the number of patients that a weight of 1 stands for.
	UnitsPerWeight uint32
}

// computeRoot returns ⌈√value⌉.
func computeRoot(value *big.Int) uint64 {
	if value.Sign() == 0 {
		return 0
	}
	return new(big.Int).Sqrt(new(big.Int).Sub(value, big.NewInt(1))).Uint64() + 1
}

func computeDimensionRoot(parameterCount int) uint64 {
	return computeRoot(big.NewInt(int64(parameterCount)))
}

// divideProducts returns the product of factors over that of divisors, rounded up.
func divideProducts(factors, divisors []uint64) *big.Int {
	multiply := func(values []uint64) *big.Int {
		product := big.NewInt(1)
		for _, value := range values {
			product.Mul(product, new(big.Int).SetUint64(value))
		}
		return product
	}
	dividend, divisor := multiply(factors), multiply(divisors)
	dividend.Add(dividend, divisor).Sub(dividend, big.NewInt(1))
	return dividend.Quo(dividend, divisor)
}

// ComputeVariance returns that of each of the memberCount workstations of one hospital: Δ²/(2·RoundRho·Coverage·
// memberCount). The sensitivity Δ exceeds clipScale by 2⁻¹⁰ of it for the errors of float64, and by √ParameterCount
// steps of the sampler's grid.
func (calibration Calibration) ComputeVariance(clipScale uint64, memberCount int) uint64 {
	const marginBits = 10
	sensitivity := clipScale<<marginBits + clipScale + computeDimensionRoot(calibration.ParameterCount)<<marginBits
	variance := divideProducts(
		[]uint64{sensitivity, sensitivity, uint64(One), uint64(One), 1 << VarianceBits},
		[]uint64{
			1 << (2 * (ScaleBits + marginBits)), 2, uint64(calibration.RoundRho), uint64(calibration.Coverage),
			uint64(memberCount),
		})
	if !variance.IsUint64() {
		return maxVariance
	}
	return min(max(MinVariance, variance.Uint64()), maxVariance)
}

// ComputeSignalNorm returns the largest norm of an update of weight before its noise, rounded up.
func ComputeSignalNorm(clipScale, weight uint64) uint64 {
	high, low := bits.Mul64(clipScale, weight)
	return high<<(64-ScaleBits) + low>>ScaleBits + min(1, low%(1<<ScaleBits))
}

// ComputeNoiseNorm bounds the norm of the noise and the rounding errors of one update. The sampler's variance is up to
// 0.1% above the requested one.
func ComputeNoiseNorm(variance uint64, parameterCount int) uint64 {
	root := computeDimensionRoot(parameterCount)
	factor := root + tailDeviationCount
	squaredNorm := divideProducts([]uint64{1001, variance, factor, factor}, []uint64{1000, 1 << VarianceBits})
	return computeRoot(squaredNorm) + root/2 + 2
}

// ComputeAggregateNorm bounds the norm of the sum of at most memberCount honest updates, whose weights and variances
// add up to weight and variance. Their noise is independent, so that is far less than the sum of their budgets.
func ComputeAggregateNorm(clipScale, weight, variance uint64, memberCount, parameterCount int) uint64 {
	return ComputeSignalNorm(clipScale, weight) +
		ComputeNoiseNorm(variance+uint64(memberCount)<<VarianceBits, parameterCount)
}

// BudgetLimits bounds the sums of the norm budgets of a roster.
type BudgetLimits struct {
	Total uint64
	// Batch, unless it is 0, applies to any BatchSize members of one hospital.
	Batch     uint64
	BatchSize int
}

// FindClipScale returns the least clip scale at which rounding is negligible, or else the largest that fits limits.
// weightsByHospital holds the members' weights in ascending order.
func (calibration Calibration) FindClipScale(weightsByHospital [][]uint64, limits BudgetLimits) (uint64, error) {
	largestSize := 1
	for _, weights := range weightsByHospital {
		largestSize = max(largestSize, len(weights))
	}
	// From this scale on, the sampler's grid adds at most 2⁻¹² to the sensitivity.
	minPreciseScale := max(1<<ScaleBits, computeDimensionRoot(calibration.ParameterCount)<<12)
	clipScale := uint64(sort.Search(maxClipScale, func(index int) bool {
		scale := uint64(index)
		return scale >= minPreciseScale && calibration.ComputeVariance(scale, largestSize) >= sufficientVariance ||
			!calibration.fitsLimits(scale+1, weightsByHospital, limits)
	}))
	if clipScale < 1<<ScaleBits && calibration.UnitsPerWeight > 0 {
		return 0, fmt.Errorf("the sums of max_rows=%d rows from each workstation, with the noise of round_rho=%v, do "+
			"not fit the integers of an update; lower max_rows", calibration.UnitsPerWeight, calibration.RoundRho)
	}
	if clipScale < 1<<ScaleBits {
		return 0, fmt.Errorf("the noise of round_rho=%v on %d parameters does not fit the integers of an update; "+
			"raise round_rho, or train fewer parameters", calibration.RoundRho, calibration.ParameterCount)
	}
	return clipScale, nil
}

func (calibration Calibration) fitsLimits(clipScale uint64, weightsByHospital [][]uint64, limits BudgetLimits) bool {
	noiseNorms := map[int]uint64{}
	var total uint64
	for _, weights := range weightsByHospital {
		size := len(weights)
		if size > 0 && noiseNorms[size] == 0 {
			variance := calibration.ComputeVariance(clipScale, size)
			noiseNorms[size] = ComputeNoiseNorm(variance, calibration.ParameterCount)
		}
		var batchTotal uint64
		for index, weight := range weights {
			budget := ComputeSignalNorm(clipScale, weight*uint64(max(1, calibration.UnitsPerWeight))) + noiseNorms[size]
			total += budget
			if size-index <= limits.BatchSize {
				batchTotal += budget
			}
			if total > limits.Total || limits.Batch != 0 && batchTotal > limits.Batch {
				return false
			}
		}
	}
	return true
}

// ComputeCoverage returns the sum of the credited fractions of the hospitals' members, without the faultLimit largest.
// It is a lower bound on the number of hospitals whose noise no coalition knows. Both slices are indexed by hospital.
func ComputeCoverage(creditedCounts, memberCounts []int, faultLimit int) (coverage Decimal) {
	fractions := make([]Decimal, len(memberCounts))
	for hospital, memberCount := range memberCounts {
		fractions[hospital] = One * Decimal(creditedCounts[hospital]) / Decimal(max(1, memberCount))
	}
	slices.Sort(fractions)
	for _, fraction := range fractions[:max(0, len(fractions)-faultLimit)] {
		coverage += fraction
	}
	return coverage
}

// ComputeRelativeNoise returns the expected norm of the noise of hospitalCount hospitals, as a multiple of clip_norm.
func (calibration Calibration) ComputeRelativeNoise(hospitalCount int) float64 {
	return math.Sqrt(float64(calibration.ParameterCount) * float64(hospitalCount) /
		(2 * calibration.RoundRho.GetValue() * calibration.Coverage.GetValue()))
}
