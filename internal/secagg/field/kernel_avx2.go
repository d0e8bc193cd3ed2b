//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// blockLengthAVX2 is the number of elements in one unrolled iteration. The portable kernel handles the remainder.
const blockLengthAVX2 = 32

func reduceOnceAVX2(value, modulus archsimd.Uint32x8) archsimd.Uint32x8 {
	return value.Min(value.Sub(modulus))
}

func addRegisterAVX2(dst, src []uint32, modulus archsimd.Uint32x8) {
	*lanes.ViewUint32x8(dst) = reduceOnceAVX2(lanes.ViewUint32x8(dst).Add(*lanes.ViewUint32x8(src)), modulus)
}

func addAVX2(dst, src []uint32) {
	modulus := archsimd.BroadcastUint32x8(Modulus)
	for ; len(dst) >= blockLengthAVX2 && len(src) >= blockLengthAVX2; dst, src = dst[blockLengthAVX2:],
		src[blockLengthAVX2:] {
		addRegisterAVX2(dst, src, modulus)
		addRegisterAVX2(dst[8:], src[8:], modulus)
		addRegisterAVX2(dst[16:], src[16:], modulus)
		addRegisterAVX2(dst[24:], src[24:], modulus)
	}
	archsimd.ClearAVXUpperBits()
	addPortable(dst, src)
}

func subtractRegisterAVX2(dst, src []uint32, modulus archsimd.Uint32x8) {
	difference := lanes.ViewUint32x8(dst).Sub(*lanes.ViewUint32x8(src))
	*lanes.ViewUint32x8(dst) = difference.Min(difference.Add(modulus))
}

func subtractAVX2(dst, src []uint32) {
	modulus := archsimd.BroadcastUint32x8(Modulus)
	for ; len(dst) >= blockLengthAVX2 && len(src) >= blockLengthAVX2; dst, src = dst[blockLengthAVX2:],
		src[blockLengthAVX2:] {
		subtractRegisterAVX2(dst, src, modulus)
		subtractRegisterAVX2(dst[8:], src[8:], modulus)
		subtractRegisterAVX2(dst[16:], src[16:], modulus)
		subtractRegisterAVX2(dst[24:], src[24:], modulus)
	}
	archsimd.ClearAVXUpperBits()
	subtractPortable(dst, src)
}

func reduceSignedRegisterAVX2(value archsimd.Int32x8, modulus archsimd.Uint32x8) archsimd.Uint32x8 {
	sign := value.ShiftAllRight(31)
	return reduceOnceAVX2(value.Add(sign).Add(sign).AsUint32x8(), modulus)
}

func reduceSignedAVX2(dst []uint32, src []int32) {
	modulus := archsimd.BroadcastUint32x8(Modulus)
	for ; len(dst) >= blockLengthAVX2 && len(src) >= blockLengthAVX2; dst, src = dst[blockLengthAVX2:],
		src[blockLengthAVX2:] {
		*lanes.ViewUint32x8(dst) = reduceSignedRegisterAVX2(*lanes.ViewInt32x8(src), modulus)
		*lanes.ViewUint32x8(dst[8:]) = reduceSignedRegisterAVX2(*lanes.ViewInt32x8(src[8:]), modulus)
		*lanes.ViewUint32x8(dst[16:]) = reduceSignedRegisterAVX2(*lanes.ViewInt32x8(src[16:]), modulus)
		*lanes.ViewUint32x8(dst[24:]) = reduceSignedRegisterAVX2(*lanes.ViewInt32x8(src[24:]), modulus)
	}
	archsimd.ClearAVXUpperBits()
	reduceSignedPortable(dst, src)
}

func isCanonicalAVX2(vector []uint32) bool {
	var maximum archsimd.Uint32x8
	for ; len(vector) >= blockLengthAVX2; vector = vector[blockLengthAVX2:] {
		low := lanes.ViewUint32x8(vector).Max(*lanes.ViewUint32x8(vector[8:]))
		high := lanes.ViewUint32x8(vector[16:]).Max(*lanes.ViewUint32x8(vector[24:]))
		maximum = maximum.Max(low.Max(high))
	}
	var values [8]uint32
	*lanes.ViewUint32x8(values[:]) = maximum
	archsimd.ClearAVXUpperBits()
	return isCanonicalPortable(values[:]) && isCanonicalPortable(vector)
}

// moveOddLanes returns value with its odd lanes in the even ones, which are those that MultiplyEven reads.
func moveOddLanes(value archsimd.Uint32x8) archsimd.Uint32x8 {
	return value.PermuteScalarsGrouped(1, 1, 3, 3)
}

func multiplyAddAVX2(dst, src []uint32, factor uint32) {
	// With a doubled factor, the high half of a product holds product>>31 and the low half 2·(product mod 2³¹).
	modulus := archsimd.BroadcastUint32x8(Modulus)
	doubled := archsimd.BroadcastUint32x8(2 * factor)
	one := archsimd.BroadcastUint32x8(1)
	for ; len(dst) >= 8 && len(src) >= 8; dst, src = dst[8:], src[8:] {
		value := *lanes.ViewUint32x8(src)
		even := lanes.MultiplyEven(value, doubled).AsUint32x8()
		odd := lanes.MultiplyEven(moveOddLanes(value), doubled).AsUint32x8()
		first, second := even.InterleaveLoGrouped(odd).AsUint64x4(), even.InterleaveHiGrouped(odd).AsUint64x4()
		low, high := first.InterleaveLoGrouped(second).AsUint32x8(), first.InterleaveHiGrouped(second).AsUint32x8()
		product := reduceOnceAVX2(low.ShiftRight(one).Add(high), modulus)
		*lanes.ViewUint32x8(dst) = reduceOnceAVX2(product.Add(*lanes.ViewUint32x8(dst)), modulus)
	}
	archsimd.ClearAVXUpperBits()
	multiplyAddPortable(dst, src, factor)
}

// multiplyPairsAVX2 returns, in each lane, the sum of the products of two adjacent elements.
func multiplyPairsAVX2(left, right archsimd.Uint32x8) archsimd.Uint64x4 {
	return lanes.MultiplyEven(left, right).Add(lanes.MultiplyEven(moveOddLanes(left), moveOddLanes(right)))
}

func computeDotProductAVX2(left, right []uint32) uint32 {
	modulus, elementBits := archsimd.BroadcastUint64x4(Modulus), archsimd.BroadcastUint64x4(31)
	var sum archsimd.Uint64x4
	for ; len(left) >= blockLengthAVX2 && len(right) >= blockLengthAVX2; left, right = left[blockLengthAVX2:],
		right[blockLengthAVX2:] {
		// Four products fit in 64 bits.
		first := multiplyPairsAVX2(*lanes.ViewUint32x8(left), *lanes.ViewUint32x8(right))
		first = first.Add(multiplyPairsAVX2(*lanes.ViewUint32x8(left[8:]), *lanes.ViewUint32x8(right[8:])))
		second := multiplyPairsAVX2(*lanes.ViewUint32x8(left[16:]), *lanes.ViewUint32x8(right[16:]))
		second = second.Add(multiplyPairsAVX2(*lanes.ViewUint32x8(left[24:]), *lanes.ViewUint32x8(right[24:])))
		sum = sum.Add(first.And(modulus).Add(first.ShiftRight(elementBits)).
			Add(second.And(modulus).Add(second.ShiftRight(elementBits))))
	}
	var values [4]uint64
	*lanes.ViewUint64x4(values[:]) = sum
	archsimd.ClearAVXUpperBits()
	return AddElements(sumWide(values[:]), computeDotProductPortable(left, right))
}
