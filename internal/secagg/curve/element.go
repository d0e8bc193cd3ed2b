package curve

import (
	"encoding/binary"
	"math"
	"slices"

	"filippo.io/edwards25519/field"
)

const (
	// laneCount fills more than one register, so that the CPU overlaps the dependency chains of successive squarings.
	laneCount = 16
	limbCount = 12
)

// vector holds one number for each lane.
type vector [laneCount]float64

// element holds one member of GF(2^255−19) in each lane, as the sum of its limbs. Limb i is a signed multiple of
// 2^limbOffsets[i]. Limbs are floats because fused multiply-add is the fastest wide multiplication in simd/archsimd.
//
// An element has magnitude m if each |limb i| is at most 1.002·m·2^(limbOffsets[i+1]−1). Products have magnitude 1, and
// sums and differences add the magnitudes. A multiplication is exact if the product of the magnitudes is at most 12:
// each partial sum then fits the 53 bits of a float. No value is subnormal, so no operation's time
// depends on its operands.
type element [limbCount]vector

// limbOffsets holds ⌈21.25·i⌉ at index i.
var limbOffsets = [limbCount + 1]uint{0, 22, 43, 64, 85, 107, 128, 149, 170, 192, 213, 234, 255}

// kernel names an implementation of the methods add, subtract, multiply, square, carry and combine of element.
type kernel int

const (
	kernelNone kernel = iota
	kernelAVX2
	kernelAVX512
)

var activeKernel = detectKernel()

func getLimbWidth(limb int) uint { return (limbOffsets[limb+1] - limbOffsets[limb]) & 63 }

func getPowerOfTwo(exponent int) float64 { return math.Float64frombits(uint64(1023+exponent) << 52) }

func broadcastElement(value *field.Element) *element {
	result := new(element)
	if activeKernel != kernelNone {
		result.decode(slices.Repeat([]Encoding{Encoding(value.Bytes())}, laneCount))
	}
	return result
}

// decode sets the first lanes to the low 255 bits of encodings and the others to 0. The magnitude is 1.
func (result *element) decode(encodings []Encoding) {
	*result = element{}
	for limb := range result {
		offset := limbOffsets[limb]
		byteOffset := min(offset/8, EncodingLength-4)
		mask := uint32(1)<<getLimbWidth(limb) - 1
		scale := getPowerOfTwo(int(offset))
		for lane := range encodings {
			word := binary.LittleEndian.Uint32(encodings[lane][byteOffset:])
			result[limb][lane] = float64(word>>(offset-8*byteOffset)&mask) * scale
		}
	}
	result.carry()
}

// integerLimbs holds the limbs of an element, each divided by its power of two.
type integerLimbs [limbCount][laneCount]int64

// propagateCarries adds 19·multiples, keeps the low 255 bits of each lane, and returns the signed rest.
func (limbs *integerLimbs) propagateCarries(multiples [laneCount]int64) (carries [laneCount]int64) {
	for lane := range carries {
		carries[lane] = 19 * multiples[lane]
	}
	for limb := range limbs {
		width := getLimbWidth(limb)
		for lane := range carries {
			sum := limbs[limb][lane] + carries[lane]
			limbs[limb][lane] = sum & (1<<width - 1)
			carries[lane] = sum >> width
		}
	}
	return carries
}

// encode returns the canonical encoding of each lane. The magnitude must be 1.
func (result *element) encode() (encodings [laneCount]Encoding) {
	var limbs integerLimbs
	for limb := range limbs {
		scale := getPowerOfTwo(-int(limbOffsets[limb]))
		for lane := range laneCount {
			limbs[limb][lane] = int64(result[limb][lane] * scale)
		}
	}
	// The absolute value is below the modulus. A negative one gains 2^255 in the first pass and loses 19 in the second.
	limbs.propagateCarries(limbs.propagateCarries([laneCount]int64{}))
	for word := range EncodingLength / 8 {
		low, middle, high := &limbs[3*word], &limbs[3*word+1], &limbs[3*word+2]
		middleShift, highShift := limbOffsets[3*word+1]%64, limbOffsets[3*word+2]%64
		for lane := range encodings {
			packed := low[lane] | middle[lane]<<middleShift | high[lane]<<highShift
			binary.LittleEndian.PutUint64(encodings[lane][8*word:], uint64(packed))
		}
	}
	return encodings
}

// squareAndMultiply sets result to base^(2^squaringCount)·factor. result must not be factor.
func (result *element) squareAndMultiply(base *element, squaringCount int, factor *element) {
	result.square(base)
	for range squaringCount - 1 {
		result.square(result)
	}
	result.multiply(result, factor)
}

// raiseToRootExponent sets result, which must not be base, to base^((p−5)/8). The exponent is 2^252−3.
func (result *element) raiseToRootExponent(base *element, scratch *[2]element) {
	// Each step but the last computes base^(2^N−1), with N in its comment.
	saved, other := &scratch[0], &scratch[1]
	other.squareAndMultiply(base, 1, base)      // 2
	result.squareAndMultiply(other, 2, other)   // 4
	result.squareAndMultiply(result, 1, base)   // 5
	saved.squareAndMultiply(result, 5, result)  // 10
	other.squareAndMultiply(saved, 10, saved)   // 20
	result.squareAndMultiply(other, 20, other)  // 40
	other.squareAndMultiply(result, 10, saved)  // 50
	saved.squareAndMultiply(other, 50, other)   // 100
	result.squareAndMultiply(saved, 100, saved) // 200
	result.squareAndMultiply(result, 50, other) // 250
	result.squareAndMultiply(result, 2, base)
}

// invert sets result, which must not be base, to base^(p−2). The exponent is 8·(2^252−3)+3.
func (result *element) invert(base *element, scratch *[2]element) {
	result.raiseToRootExponent(base, scratch)
	cube := &scratch[0]
	cube.squareAndMultiply(base, 1, base)
	result.squareAndMultiply(result, 3, cube)
}
