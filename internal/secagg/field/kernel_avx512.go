//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// blockLengthAVX512 is the number of elements in one unrolled iteration. The portable kernel handles the remainder.
const blockLengthAVX512 = 64

func reduceOnceAVX512(value, modulus archsimd.Uint32x16) archsimd.Uint32x16 {
	return value.Min(value.Sub(modulus))
}

func addRegisterAVX512(dst, src []uint32, modulus archsimd.Uint32x16) {
	*lanes.ViewUint32x16(dst) = reduceOnceAVX512(lanes.ViewUint32x16(dst).Add(*lanes.ViewUint32x16(src)), modulus)
}

func addAVX512(dst, src []uint32) {
	modulus := archsimd.BroadcastUint32x16(Modulus)
	for ; len(dst) >= blockLengthAVX512 && len(src) >= blockLengthAVX512; dst, src = dst[blockLengthAVX512:],
		src[blockLengthAVX512:] {
		addRegisterAVX512(dst, src, modulus)
		addRegisterAVX512(dst[16:], src[16:], modulus)
		addRegisterAVX512(dst[32:], src[32:], modulus)
		addRegisterAVX512(dst[48:], src[48:], modulus)
	}
	archsimd.ClearAVXUpperBits()
	addPortable(dst, src)
}

func subtractRegisterAVX512(dst, src []uint32, modulus archsimd.Uint32x16) {
	difference := lanes.ViewUint32x16(dst).Sub(*lanes.ViewUint32x16(src))
	*lanes.ViewUint32x16(dst) = difference.Min(difference.Add(modulus))
}

func subtractAVX512(dst, src []uint32) {
	modulus := archsimd.BroadcastUint32x16(Modulus)
	for ; len(dst) >= blockLengthAVX512 && len(src) >= blockLengthAVX512; dst, src = dst[blockLengthAVX512:],
		src[blockLengthAVX512:] {
		subtractRegisterAVX512(dst, src, modulus)
		subtractRegisterAVX512(dst[16:], src[16:], modulus)
		subtractRegisterAVX512(dst[32:], src[32:], modulus)
		subtractRegisterAVX512(dst[48:], src[48:], modulus)
	}
	archsimd.ClearAVXUpperBits()
	subtractPortable(dst, src)
}

func reduceSignedAVX512(dst []uint32, src []int32) {
	modulus := archsimd.BroadcastUint32x16(Modulus)
	for ; len(dst) >= 16 && len(src) >= 16; dst, src = dst[16:], src[16:] {
		value := *lanes.ViewInt32x16(src)
		sign := value.ShiftAllRight(31)
		*lanes.ViewUint32x16(dst) = reduceOnceAVX512(value.Add(sign).Add(sign).AsUint32x16(), modulus)
	}
	archsimd.ClearAVXUpperBits()
	reduceSignedPortable(dst, src)
}

// multiplyPairsAVX512 returns, in each lane, the sum of the products of two adjacent elements.
// archsimd has no 512-bit widening multiplication, so the operands are widened first.
func multiplyPairsAVX512(leftElements, rightElements []uint32, modulus, halfBits archsimd.Uint64x8) archsimd.Uint64x8 {
	left := lanes.ViewUint32x16(leftElements).AsUint64x8()
	right := lanes.ViewUint32x16(rightElements).AsUint64x8()
	return left.And(modulus).Mul(right.And(modulus)).Add(left.ShiftRight(halfBits).Mul(right.ShiftRight(halfBits)))
}

func computeDotProductAVX512(left, right []uint32) uint32 {
	modulus := archsimd.BroadcastUint64x8(Modulus)
	elementBits := archsimd.BroadcastUint64x8(31)
	halfBits := archsimd.BroadcastUint64x8(32)
	var sum archsimd.Uint64x8
	for ; len(left) >= blockLengthAVX512 && len(right) >= blockLengthAVX512; left, right = left[blockLengthAVX512:],
		right[blockLengthAVX512:] {
		// Four products fit in 64 bits.
		first := multiplyPairsAVX512(left, right, modulus, halfBits)
		first = first.Add(multiplyPairsAVX512(left[16:], right[16:], modulus, halfBits))
		second := multiplyPairsAVX512(left[32:], right[32:], modulus, halfBits)
		second = second.Add(multiplyPairsAVX512(left[48:], right[48:], modulus, halfBits))
		sum = sum.Add(first.And(modulus).Add(first.ShiftRight(elementBits)).
			Add(second.And(modulus).Add(second.ShiftRight(elementBits))))
	}
	var values [8]uint64
	*lanes.ViewUint64x8(values[:]) = sum
	archsimd.ClearAVXUpperBits()
	return AddElements(sumWide(values[:]), computeDotProductPortable(left, right))
}
