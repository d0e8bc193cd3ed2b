// Package field implements arithmetic in GF(2³¹−1), the field of masks, sums and the erasure code.
//
// An element is a uint32 in canonical form: below Modulus. Functions require canonical arguments and return
// canonical results, so check a peer's vector with IsCanonical first. Unequal vector lengths are a programming
// error and panic. Vector functions use the widest kernel that the CPU supports; all kernels give identical results.
package field

// Modulus is the order of the field, a Mersenne prime.
const Modulus = 1<<31 - 1

// reduceOnce returns the canonical form of value, which must be below 2·Modulus.
func reduceOnce(value uint32) uint32 { return min(value, value-Modulus) }

// ReduceWide returns the canonical form of value.
func ReduceWide(value uint64) uint32 { return reduceOnce(uint32(foldWide(foldWide(value)))) }

// foldWide returns a number below 2³⁴ that is congruent to value, using 2³¹ ≡ 1.
func foldWide(value uint64) uint64 { return value&Modulus + value>>31 }

// AddElements returns left + right.
func AddElements(left, right uint32) uint32 { return reduceOnce(left + right) }

// SubtractElements returns left − right.
func SubtractElements(left, right uint32) uint32 { return reduceOnce(left + Modulus - right) }

// MultiplyElements returns left · right.
func MultiplyElements(left, right uint32) uint32 {
	return reduceOnce(uint32(foldWide(uint64(left) * uint64(right))))
}

// InvertElement returns 1/element by Fermat's little theorem. element must not be zero.
func InvertElement(element uint32) uint32 {
	inverse := uint32(1)
	for exponent := Modulus - 2; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			inverse = MultiplyElements(inverse, element)
		}
		element = MultiplyElements(element, element)
	}
	return inverse
}
