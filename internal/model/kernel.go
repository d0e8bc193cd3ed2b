package model

import (
	"encoding/binary"
	"math"
	"math/bits"

	"tavora.example/fedledger/internal/model/safetensors"
)

// This file has the loops over coordinates. Each starts where its vector part in kernel_avx2.go has stopped, and both
// give the same bits. Each conversion of a product forbids a fused multiply-add.

// exponentMask leaves of a float64 the largest power of two that is at most its magnitude.
const exponentMask = 0x7ff << 52

func widenF32(element *[4]byte) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(element[:])))
}

// subtractF32 widens trainedData to values, and subtracts globalData from those, in one pass.
func subtractF32(differences, values []float64, globalData, trainedData []byte) {
	global := safetensors.SplitElements[[4]byte](globalData, len(values))[:len(values)]
	trained := safetensors.SplitElements[[4]byte](trainedData, len(values))[:len(values)]
	differences = differences[:len(values)]
	for index := subtractF32AVX2(differences, values, global, trained); index < len(values); index++ {
		value := widenF32(&trained[index])
		values[index] = value
		differences[index] = value - widenF32(&global[index])
	}
}

// subtractFrom replaces each of values with its minuend less that value.
func subtractFrom(values, minuends []float64) {
	for index := subtractFromAVX2(values, minuends); index < len(values); index++ {
		values[index] = minuends[index] - values[index]
	}
}

// sumFloatSquares uses four sums, because a single one would wait for the latency of each addition.
func sumFloatSquares(values []float64) float64 {
	var sums [4]float64
	values = values[sumFloatSquaresAVX2(&sums, values):]
	sum0 := sums[0]
	sum1 := sums[1]
	sum2 := sums[2]
	sum3 := sums[3]
	for ; len(values) >= 4; values = values[4:] {
		sum0 += float64(values[0] * values[0])
		sum1 += float64(values[1] * values[1])
		sum2 += float64(values[2] * values[2])
		sum3 += float64(values[3] * values[3])
	}
	for _, value := range values {
		sum0 += float64(value * value)
	}
	return sum0 + sum1 + sum2 + sum3
}

// roundProducts multiplies differences by factor, and rounds each up with a probability equal to its fraction, for
// uniform words. The expected integer is thus the exact value, so differences far below one unit still add up over the
// members of a roster.
func roundProducts(destination []int32, differences []float64, words []uint32, factor float64) {
	start := roundProductsAVX2(destination, differences, words, factor)
	factor *= 0x1p32
	for index := start; index < len(differences); index++ {
		destination[index] = int32((int64(differences[index]*factor) + int64(words[index])) >> 32)
	}
}

// Below minRoundedMarginShare of the margin, a value is so few integer units that the number of workstations that round
// down is far from normally distributed, and can exceed it.
const minRoundedMarginShare = 0.5

// truncateNearZero rounds a negative result of roundProducts toward zero instead, if the square of the trained value is
// below margin times the global value. It still rounds a safe part of the fall at random, because in a large roster the
// whole fall can be less than one unit.
func truncateNearZero(integers []int32, differences, trained []float64, words []uint32, factor, margin float64) {
	for index := truncateNearZeroAVX2(differences, trained, margin); index < len(trained); index++ {
		value := trained[index]
		global := value - differences[index]
		if value*value < global*margin && integers[index] < 0 && value != 0 {
			change := differences[index]
			// The square of what this fall leaves of the global value is at least margin times the fall.
			safeChange := max(change, -global*global/(float64(2*global)+margin))
			if global < minRoundedMarginShare*margin {
				safeChange = 0
			}
			rounded := (int64(safeChange*factor*0x1p32) + int64(words[index])) >> 32
			integers[index] = min(int32(change*factor), int32(rounded))
		}
	}
}

// sumSquares needs 128 bits, because the squares of sixteen coordinates of 2³⁰ add up to 2⁶⁴.
func sumSquares(vector []int32) (high, low uint64) {
	highSum, lowSum, count := sumSquaresAVX2(vector)
	low, carry := bits.Add64(lowSum, highSum<<32, 0)
	high = highSum>>32 + carry
	for _, value := range vector[count:] {
		low, carry = bits.Add64(low, uint64(int64(value)*int64(value)), 0)
		high, _ = bits.Add64(high, 0, carry)
	}
	return high, low
}

// addDifference is an addition, but a difference of 0 keeps the sign of -0.
func addDifference(value, difference float64) float64 { return value - (0 - difference) }

// stopAtZero returns 0 for a next value that is beyond zero, as seen from global, by at most overshoot. Rounding alone
// can take it there, although a mean never has a sign that all its terms lack. From 0, such terms are rounded without a
// change of sign, and other terms move the value freely (journal/bug-decaying-values-became-negative.md).
func stopAtZero(global, next, overshoot float64) float64 {
	if math.Abs(next) <= overshoot && global != 0 && math.Signbit(global) != math.Signbit(next) {
		return 0
	}
	return next
}

// tryApplyF32 processes the common dtype in one pass (journal/model-encoding.md). It stops at a result that exceeds the
// largest F32 value. The caller then continues on the general path, whose other results are identical.
func tryApplyF32(nextData, globalData []byte, sums []int32, unit, overshoot float64) (appliedCount int) {
	next := safetensors.SplitElements[[4]byte](nextData, len(sums))[:len(sums)]
	global := safetensors.SplitElements[[4]byte](globalData, len(sums))[:len(sums)]
	for index := tryApplyF32AVX2(next, global, sums, unit, overshoot); index < len(sums); index++ {
		value := widenF32(&global[index])
		value = stopAtZero(value, addDifference(value, float64(float64(sums[index])*unit)), overshoot)
		if math.Float64bits(value)<<1 > math.Float64bits(math.MaxFloat32)<<1 {
			return index
		}
		binary.LittleEndian.PutUint32(next[index][:], math.Float32bits(float32(value)))
	}
	return len(sums)
}

// addSums adds sums times unit to values, and clamps the results to a magnitude of largest.
func addSums(values []float64, sums []int32, unit, overshoot, largest float64) {
	for index := addSumsAVX2(values, sums, unit, overshoot, largest); index < len(values); index++ {
		value := addDifference(values[index], float64(float64(sums[index])*unit))
		values[index] = clampValue(stopAtZero(values[index], value, overshoot), -largest, largest)
	}
}

// roundAtThresholds rounds finite values to the format whose spacing is unitSpacing at 1 and minSpacing at 0. A value
// is rounded up if its fraction of the spacing exceeds its threshold.
func roundAtThresholds(values, thresholds []float64, unitSpacing, minSpacing float64) {
	for index := roundAtThresholdsAVX2(values, thresholds, unitSpacing, minSpacing); index < len(values); index++ {
		value := values[index]
		spacing := max(math.Float64frombits(math.Float64bits(value)&exponentMask)*unitSpacing, minSpacing)
		lower := float64(math.Floor(value/spacing) * spacing)
		// A choice between integers compiles to a conditional move. A branch would be mispredicted half of the time.
		result := math.Float64bits(lower)
		upper := math.Float64bits(lower + spacing)
		if value-lower > thresholds[index]*spacing {
			result = upper
		}
		values[index] = math.Float64frombits(result)
	}
}
