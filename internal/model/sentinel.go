package model

import (
	"math"
	"math/big"
	"slices"
)

// A running minimum starts at a sentinel such as the largest F32 value, and its difference in float64 holds no trace of
// the trained value. A tensor with digits therefore encodes the trained value and the sentinel apart, and the sentinel
// cancels in rational numbers (journal/bug-sentinel-swallowed-its-value.md).
const minSentinel, maxSentinelFraction = 0x1p20, 0x1p-30

// isSentinel reports whether the difference from global to value needs that.
func isSentinel(global, value float64) bool {
	return math.Abs(global) >= minSentinel && math.Abs(value) < math.Abs(global)*maxSentinelFraction
}

// mayHaveSentinel takes the squared norm of some differences.
func mayHaveSentinel(squaredNorm float64) bool { return squaredNorm >= minSentinel*minSentinel/2 }

// computeExactUnit returns the difference that the lowest digit of the integers of weight represents.
func (step *tensorStep) computeExactUnit(budgets Budgets, weight Weight) *big.Rat {
	newInt := func(value uint64) *big.Int { return new(big.Int).SetUint64(value) }
	denominator := newInt(weight.SampleCount)
	denominator.Mul(denominator, newInt(budgets.scale)).Lsh(denominator, uint(step.digits.getFractionBits()))
	unit := new(big.Rat).SetFrac(newInt(weight.TotalSampleCount), denominator)
	return unit.Mul(unit, new(big.Rat).SetFloat64(step.limit))
}

// separateSentinels returns a copy of shifted that has the trained value in place of each difference from a sentinel,
// and those sentinels, with 0 for other elements. The tile starts at the element start.
func (tensor *tensorUpdate) separateSentinels(start int, shifted, trained []float64) (values, sentinels []float64) {
	if tensor.step.exactUnit == nil || tensor.factor != 1 || !mayHaveSentinel(tensor.squaredNorm) {
		return shifted, nil
	}
	values, sentinels = slices.Clone(shifted), make([]float64, len(trained))
	tensor.DType.DecodeFloats(sentinels, tensor.global[start*tensor.DType.GetSize():])
	for index, value := range trained {
		if isSentinel(sentinels[index], value) {
			values[index] = value
		} else {
			sentinels[index] = 0
		}
	}
	return values, sentinels
}

// subtractSentinel subtracts sentinel from lowDigits, which have no carries yet, and returns the change of the high
// digit. It rounds away from zero, so that stopAtZero finds a 0 that all members have sent.
func (format digitFormat) subtractSentinel(lowDigits []int32, sentinel float64, unit *big.Rat) int32 {
	quotient := new(big.Rat).SetFloat64(math.Abs(sentinel))
	quotient.Quo(quotient, unit)
	count, remainder := new(big.Int).QuoRem(quotient.Num(), quotient.Denom(), new(big.Int))
	count.Add(count, big.NewInt(int64(remainder.Sign())))
	sign := int32(math.Copysign(1, sentinel))
	mask := big.NewInt(1<<format.bitCount - 1)
	for position := range lowDigits {
		lowDigits[position] -= sign * int32(remainder.And(count, mask).Int64())
		count.Rsh(count, uint(format.bitCount))
	}
	return -sign * int32(count.Int64())
}

// addExactly returns global plus the difference that the digits of an element hold.
func (step *tensorStep) addExactly(global float64, highDigit int32, lowDigits []int32) float64 {
	count := big.NewInt(int64(highDigit))
	for _, digit := range slices.Backward(lowDigits[:step.digits.digitCount]) {
		count.Lsh(count, uint(step.digits.bitCount)).Add(count, big.NewInt(int64(digit)))
	}
	sum := new(big.Rat).SetInt(count)
	value, _ := sum.Mul(sum, step.exactUnit).Add(sum, new(big.Rat).SetFloat64(global)).Float64()
	return value
}
