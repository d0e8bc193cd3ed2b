package model

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/gaussian"
	"tavora.example/fedledger/internal/secagg/prg"
)

// An element of a small F64 tensor has low digits beside its coordinate, which is its high digit. Each carry between
// two digits is random, so the sums of the digits show only their exact total. With plain carries, they would tell the
// sites' values (1200, 0, 0) from (400, 400, 400) (journal/units-and-digits.md).
const (
	lowDigitCount = 4
	// maxDigitElementCount limits the low digits to 4.8 MB of an update, and covers a covariance of 512 features.
	maxDigitElementCount = 300_000
	// With fewer than minDigitBits, element limits give more precision, and the low digits are zero.
	minDigitBits, maxDigitBits = 3, 9
	// digitBudgetDivisor limits the digits' budgets to a part of the scale. A faulty member can use its own anywhere.
	digitBudgetDivisor = 8
	// maxCarry exceeds every carry's noise: the sampler's terms end at 22 of their deviations.
	maxCarry = 70
)

var getCarryDistribution = sync.OnceValue(func() *gaussian.Distribution {
	return requireValue(gaussian.NewDistribution(gaussian.MinDeviation))
})

// listDigitOffsets returns the index in an update at which the low digits of each tensor start, or 0 for a tensor
// without any, and the number of elements that have them. The smallest F64 tensors get digits first.
func (manifest *Manifest) listDigitOffsets() (offsets []int, elementCount int) {
	var indexes []int
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() && spec.DType == safetensors.F64 {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(manifest.Tensors[left].CountElements(), manifest.Tensors[right].CountElements())
	})
	offsets = make([]int, len(manifest.Tensors))
	start := manifest.CountParameters()
	for _, index := range indexes {
		if count := manifest.Tensors[index].CountElements(); elementCount+count <= maxDigitElementCount {
			offsets[index] = start + lowDigitCount*elementCount
			elementCount += count
		}
	}
	return offsets, elementCount
}

// chooseDigitBits returns the most bits of a digit that the budgets allow, and what they add to each member's budget.
func chooseDigitBits(elementCount, memberCount int, scale uint64) (bitCount int, allowance uint64) {
	// A digit has a deviation of 3.02 bases, so the norm exceeds this many bases with a probability below e⁻⁷².
	baseCount := uint64(math.Ceil(3.1 * (math.Sqrt(float64((1+lowDigitCount)*elementCount)) + 12)))
	for bitCount := maxDigitBits; bitCount >= minDigitBits && elementCount > 0; bitCount-- {
		if uint64(memberCount)*baseCount<<bitCount <= min(scale, minScale)/digitBudgetDivisor {
			return bitCount, baseCount << bitCount
		}
	}
	return 0, 0
}

// tensorDigits locates the low digits of one tensor. Those of an element are adjacent, with the lowest first. The zero
// value stands for a tensor without digits.
type tensorDigits struct {
	offset, bitCount int
}

// listDigits returns the digits of each tensor.
func (manifest *Manifest) listDigits(budgets Budgets) []tensorDigits {
	offsets, _ := manifest.listDigitOffsets()
	digits := make([]tensorDigits, len(offsets))
	for index, offset := range offsets {
		if offset > 0 && budgets.digitBits > 0 {
			digits[index] = tensorDigits{offset, budgets.digitBits}
		}
	}
	return digits
}

func (digits tensorDigits) arePresent() bool { return digits.bitCount > 0 }

// getLowestUnit returns the value of the lowest digit relative to the high one, or 1 without digits.
func (digits tensorDigits) getLowestUnit() float64 {
	return 1 / float64(int64(1)<<(lowDigitCount*digits.bitCount))
}

// selectLowDigits returns the part of an update or an aggregate that starts with the low digits of the element start.
func (digits tensorDigits) selectLowDigits(vector []int32, start int) []int32 {
	return vector[digits.offset+lowDigitCount*start:]
}

// splitProducts writes the digits of differences times factor. It rounds to the nearest lowest unit, but with
// isNonNegative a fall is rounded toward zero.
func (digits tensorDigits) splitProducts(
	highDigits, lowDigits []int32, differences []float64, factor float64, isNonNegative bool, source *prg.WordStream,
) {
	distribution := getCarryDistribution()
	shift := distribution.FractionBits
	var buffer [lowDigitCount * tileLength]int64
	noise := buffer[:lowDigitCount*len(differences)]
	distribution.FillSamples(noise, source)
	// The reduction exceeds the rounding errors of float64, which could take a value that falls to 0 below it.
	factor *= 1 - 0x1p-50
	for index, difference := range differences {
		whole, fraction := math.Modf(float64(difference * factor))
		if fraction /= digits.getLowestUnit(); fraction > 0 || !isNonNegative {
			fraction = math.Round(fraction)
		}
		value := int64(fraction)
		for position := lowDigitCount * index; position < lowDigitCount*(index+1); position++ {
			carry := (value<<(shift-digits.bitCount) + noise[position] + 1<<(shift-1)) >> shift
			lowDigits[position] = int32(value - carry<<digits.bitCount)
			value = carry
		}
		highDigits[index] = int32(int64(whole) + value)
	}
}

// joinDigits returns the value of an element in units of its high digit. The low digits add up exactly, also if they
// have any values, because 31 + 3·maxDigitBits is below 63.
func (digits tensorDigits) joinDigits(highDigit int32, lowDigits []int32) float64 {
	var low int64
	for _, digit := range slices.Backward(lowDigits[:lowDigitCount]) {
		low = low<<digits.bitCount + int64(digit)
	}
	return float64(highDigit) + float64(float64(low)*digits.getLowestUnit())
}
