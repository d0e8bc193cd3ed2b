//go:build goexperiment.simd && amd64

package model

import (
	"math"
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// Each function here is the vector part of the function in kernel.go that has its name without the suffix. It returns
// the number of elements that it has processed, which is 0 without AVX2. There is no 512-bit version, because most
// workstations lack AVX-512.

const laneCount = 4

type floatVector = archsimd.Float64x4

func splitFloats(values []float64) []floatVector { return lanes.Split[floatVector](values) }

// repeat must precede the first AVX instruction of a kernel, because the compiler moves a float64 with legacy SSE
// instructions (journal/sse-transitions.md).
func repeat(value float64) *floatVector {
	return &splitFloats([]float64{value, value, value, value})[0]
}

func subtractF32AVX2(differences, values []float64, globalData, trainedData [][4]byte) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	count := len(values) / laneCount
	global := lanes.Split[archsimd.Float32x4](globalData)[:count]
	trained := lanes.Split[archsimd.Float32x4](trainedData)[:count]
	differenceVectors := splitFloats(differences)[:count]
	valueVectors := splitFloats(values)[:count]
	for index := range count {
		value := trained[index].ConvertToFloat64()
		valueVectors[index] = value
		differenceVectors[index] = value.Sub(global[index].ConvertToFloat64())
	}
	archsimd.ClearAVXUpperBits()
	return count * laneCount
}

func subtractFromAVX2(values, minuends []float64) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	vectors := splitFloats(values)
	for index, minuend := range splitFloats(minuends)[:len(vectors)] {
		vectors[index] = minuend.Sub(vectors[index])
	}
	archsimd.ClearAVXUpperBits()
	return len(vectors) * laneCount
}

func sumFloatSquaresAVX2(sums *[laneCount]float64, values []float64) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	vectors := splitFloats(values)
	sum := archsimd.BroadcastUint64x4(0).AsFloat64x4()
	for _, value := range vectors {
		sum = sum.Add(value.Mul(value))
	}
	splitFloats(sums[:])[0] = sum
	archsimd.ClearAVXUpperBits()
	return len(vectors) * laneCount
}

// clampVector is clampValue. Min and Max would differ for NaN and for zeros, as the compiler may swap their operands.
func clampVector(value, lowest, largest floatVector) floatVector {
	return largest.Merge(value.Merge(lowest, value.GreaterEqual(lowest)), value.Greater(largest))
}

// addDifferenceVector is addDifference.
func addDifferenceVector(value, difference floatVector) floatVector {
	var zero archsimd.Int64x4
	return value.Sub(zero.AsFloat64x4().Sub(difference))
}

// stopVectorAtZero is stopAtZero.
func stopVectorAtZero(global, next, overshoot floatVector) floatVector {
	var zero archsimd.Int64x4
	isNear := next.Max(zero.AsFloat64x4().Sub(next)).LessEqual(overshoot)
	hasCrossed := zero.Greater(global.AsInt64x4().Xor(next.AsInt64x4())).And(global.NotEqual(zero.AsFloat64x4()))
	return zero.AsFloat64x4().Merge(next, isNear.And(hasCrossed))
}

func roundProductsAVX2(destination []int32, differences []float64, words []uint32, factor float64) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	factors := repeat(factor * 0x1p32)
	unit := repeat(0x1p-32)
	half := repeat(0.5)
	count := len(differences) / laneCount
	integers := lanes.Split[archsimd.Int32x4](destination)[:count]
	wordVectors := lanes.Split[archsimd.Int32x4](words)[:count]
	signBit := archsimd.BroadcastInt32x4(math.MinInt32)
	for index, difference := range splitFloats(differences)[:count] {
		// AVX2 converts neither 64-bit nor unsigned integers. Both fractions are multiples of 2⁻³², so their sum is
		// exact in float64.
		value := difference.Mul(*factors).Trunc().Mul(*unit)
		fraction := wordVectors[index].Xor(signBit).ConvertToFloat64().Mul(*unit).Add(*half)
		lower := value.Floor()
		integers[index] = lower.ConvertToInt32().Add(value.Sub(lower).Add(fraction).ConvertToInt32())
	}
	archsimd.ClearAVXUpperBits()
	return count * laneCount
}

// truncateNearZeroAVX2 stops before the first vector with a value near zero.
func truncateNearZeroAVX2(differences, trained []float64, margin float64) (count int) {
	if !archsimd.X86.AVX2() {
		return 0
	}
	margins := repeat(margin)
	vectors := splitFloats(trained)
	for index, difference := range splitFloats(differences)[:len(vectors)] {
		value := vectors[index]
		if value.Mul(value).Less(value.Sub(difference).Mul(*margins)).ToBits() != 0 {
			break
		}
		count += laneCount
	}
	archsimd.ClearAVXUpperBits()
	return count
}

// sumSquaresAVX2 sums the high and the low 32 bits of the squares separately, so neither sum overflows.
func sumSquaresAVX2(vector []int32) (highSum, lowSum uint64, count int) {
	if !archsimd.X86.AVX2() {
		return 0, 0, 0
	}
	var highs, lows [laneCount]uint64
	vectors := lanes.Split[archsimd.Int32x8](vector)
	high := *lanes.ViewUint64x4(highs[:])
	low := *lanes.ViewUint64x4(lows[:])
	shift := archsimd.BroadcastUint64x4(32)
	lowMask := archsimd.BroadcastUint64x4(math.MaxUint32)
	for _, value := range vectors {
		even := value.Abs().AsUint32x8()
		odd := even.PermuteScalarsGrouped(1, 1, 3, 3)
		pair := lanes.MultiplyEven(even, even).Add(lanes.MultiplyEven(odd, odd))
		high = high.Add(pair.ShiftRight(shift))
		low = low.Add(pair.And(lowMask))
	}
	*lanes.ViewUint64x4(highs[:]) = high
	*lanes.ViewUint64x4(lows[:]) = low
	archsimd.ClearAVXUpperBits()
	return highs[0] + highs[1] + highs[2] + highs[3], lows[0] + lows[1] + lows[2] + lows[3], len(vectors) * 8
}

// tryApplyF32AVX2 stops before the first vector with a result that is not a finite F32 value.
func tryApplyF32AVX2(nextData, globalData [][4]byte, sums []int32, unit, overshoot float64) (count int) {
	if !archsimd.X86.AVX2() {
		return 0
	}
	units := repeat(unit)
	overshoots := repeat(overshoot)
	largest := repeat(math.MaxFloat32)
	sumVectors := lanes.Split[archsimd.Int32x4](sums)
	next := lanes.Split[archsimd.Float32x4](nextData)[:len(sumVectors)]
	global := lanes.Split[archsimd.Float32x4](globalData)[:len(sumVectors)]
	magnitudeMask := archsimd.BroadcastUint64x4(math.MaxInt64)
	for index, sum := range sumVectors {
		value := global[index].ConvertToFloat64()
		value = stopVectorAtZero(value, addDifferenceVector(value, sum.ConvertToFloat64().Mul(*units)), *overshoots)
		if value.AsUint64x4().And(magnitudeMask).AsFloat64x4().LessEqual(*largest).ToBits() != 1<<laneCount-1 {
			break
		}
		next[index] = value.ConvertToFloat32()
		count += laneCount
	}
	archsimd.ClearAVXUpperBits()
	return count
}

func addSumsAVX2(values []float64, sums []int32, unit, overshoot, largest float64) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	units := repeat(unit)
	overshoots := repeat(overshoot)
	lowerBound := repeat(-largest)
	upperBound := repeat(largest)
	vectors := splitFloats(values)
	for index, sum := range lanes.Split[archsimd.Int32x4](sums)[:len(vectors)] {
		value := addDifferenceVector(vectors[index], sum.ConvertToFloat64().Mul(*units))
		vectors[index] = clampVector(stopVectorAtZero(vectors[index], value, *overshoots), *lowerBound, *upperBound)
	}
	archsimd.ClearAVXUpperBits()
	return len(vectors) * laneCount
}

func roundAtThresholdsAVX2(values, thresholds []float64, unitSpacing, minSpacing float64) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	unitSpacings := repeat(unitSpacing)
	minSpacings := repeat(minSpacing)
	vectors := splitFloats(values)
	exponentMasks := archsimd.BroadcastUint64x4(exponentMask)
	for index, threshold := range splitFloats(thresholds)[:len(vectors)] {
		value := vectors[index]
		spacing := value.AsUint64x4().And(exponentMasks).AsFloat64x4().Mul(*unitSpacings).Max(*minSpacings)
		lower := value.Div(spacing).Floor().Mul(spacing)
		vectors[index] = lower.Add(spacing).Merge(lower, value.Sub(lower).Greater(threshold.Mul(spacing)))
	}
	archsimd.ClearAVXUpperBits()
	return len(vectors) * laneCount
}

func roundNoisyProductsAVX2(integers []int32, values []float64, noise []int64, factor float64, fractionBits int) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	// AVX2 has no conversion to 64 bits. Adding bias leaves an integer below 2⁵¹ in the fraction, and a larger one
	// would overflow its int32 in any case.
	const bias = 0x1.8p52
	factors, biases := repeat(factor), repeat(bias)
	offset := archsimd.BroadcastInt64x4(1<<(fractionBits-1) - int64(math.Float64bits(bias)))
	shift := archsimd.BroadcastUint64x4(uint64(fractionBits))
	lowHalves := *lanes.ViewUint32x8([]uint32{0, 2, 4, 6, 0, 2, 4, 6})
	vectors := splitFloats(values)
	results := lanes.Split[archsimd.Int32x4](integers)[:len(vectors)]
	for index, sample := range lanes.Split[archsimd.Int64x4](noise)[:len(vectors)] {
		sum := vectors[index].Mul(*factors).Floor().Add(*biases).AsInt64x4().Add(offset).Add(sample)
		results[index] = sum.AsUint64x4().ShiftRight(shift).AsInt32x8().Permute(lowHalves).GetLo()
	}
	archsimd.ClearAVXUpperBits()
	return len(vectors) * laneCount
}
