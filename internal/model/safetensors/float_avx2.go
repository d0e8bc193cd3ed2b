//go:build goexperiment.simd && amd64

package safetensors

import (
	"math"
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// broadcastPower returns 2^exponent in all lanes.
func broadcastPower(exponent int) archsimd.Float64x4 {
	return archsimd.BroadcastUint64x4(uint64(1023+exponent) << 52).AsFloat64x4()
}

// decode16BitsAVX2 widens whole vectors of elements, and returns the number of values written.
func (format floatFormat) decode16BitsAVX2(values []float64, elements [][2]byte) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	pairs := lanes.Split[[2]archsimd.Float64x4](values)
	magnitudeMask := archsimd.BroadcastUint32x8(math.MaxInt16)
	largestFinite := archsimd.BroadcastInt32x8(int32((2*format.exponentBias+1)<<format.fractionBits - 1))
	infinity := archsimd.BroadcastUint32x8(0xff << 23)
	magnitudeShift := archsimd.BroadcastUint32x8(uint32(23 - format.fractionBits))
	signShift := archsimd.BroadcastUint32x8(16)
	scale := broadcastPower(127 - format.exponentBias)
	for index, element := range lanes.Split[archsimd.Uint16x8](elements)[:len(pairs)] {
		// The fields move to their positions in a float32, and scale corrects the exponent's bias.
		bits := element.ExtendToUint32()
		magnitude := bits.And(magnitudeMask)
		nonFiniteExponent := magnitude.AsInt32x8().Greater(largestFinite).ToInt32x8().AsUint32x8().And(infinity)
		sign := bits.Xor(magnitude).ShiftLeft(signShift)
		narrow := magnitude.ShiftLeft(magnitudeShift).Or(sign).Or(nonFiniteExponent).AsFloat32x8()
		pairs[index][0] = narrow.GetLo().ConvertToFloat64().Mul(scale)
		pairs[index][1] = narrow.GetHi().ConvertToFloat64().Mul(scale)
	}
	archsimd.ClearAVXUpperBits()
	return len(pairs) * 8
}

var evenLanes = [8]uint32{0, 2, 4, 6}

// encode16BitsAVX2 is roundTo16Bits for whole vectors of values, up to the first with a result that is not finite. It
// returns the number of elements written.
func (format floatFormat) encode16BitsAVX2(elements [][2]byte, values []float64) (count int) {
	if !archsimd.X86.AVX2() {
		return 0
	}
	vectors := lanes.Split[archsimd.Uint64x4](values)
	results := lanes.Split[uint64](elements)[:len(vectors)]
	largestFinite := archsimd.BroadcastInt64x4(int64(math.Float64bits(format.overflowThreshold)) - 1)
	magnitudeMask := archsimd.BroadcastUint64x4(math.MaxInt64)
	exponentMask := archsimd.BroadcastUint64x4(0x7ff << 52)
	exponentShift := archsimd.BroadcastUint64x4(uint64(52 - format.fractionBits))
	signShift := archsimd.BroadcastUint64x4(48)
	smallestNormal := broadcastPower(1 - format.exponentBias)
	addendRatio := broadcastPower(52 - format.fractionBits)
	order := *lanes.ViewUint32x8(evenLanes[:])
	for index, bits := range vectors {
		magnitude := bits.And(magnitudeMask)
		if magnitude.AsInt64x4().Greater(largestFinite).ToBits() != 0 {
			break
		}
		power := bits.And(exponentMask).AsFloat64x4().Max(smallestNormal)
		significand := magnitude.AsFloat64x4().Add(power.Mul(addendRatio)).AsUint64x4()
		exponent := power.AsUint64x4().Sub(smallestNormal.AsUint64x4()).ShiftRight(exponentShift)
		wide := exponent.Add(significand).Or(bits.Xor(magnitude).ShiftRight(signShift))
		narrow := wide.AsInt32x8().Permute(order).GetLo()
		results[index] = narrow.SaturateToUint16Concat(narrow).AsUint64x2().GetElem(0)
		count += 4
	}
	archsimd.ClearAVXUpperBits()
	return count
}
