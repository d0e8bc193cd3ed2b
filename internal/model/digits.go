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

// An element of a small tensor has low digits beside its coordinate, which is its high digit. Each carry between
// two digits is random, so the sums of the digits show only their exact total. With plain carries, they would tell the
// sites' values (1200, 0, 0) from (400, 400, 400) (journal/units-and-digits.md).
const (
	lowDigitCount = 4
	// These limit the low digits to 4.8 MB and 256 KiB of an update, and cover covariances of 512 and 127 features.
	maxF64DigitElementCount, maxF32DigitElementCount = 300_000, 1 << 14
	// With fewer than minDigitBits, the low digits are zero.
	minDigitBits, maxDigitBits = 3, 9
	// sufficientDigitBits gives the precision of the element limits under a limit of 2³⁷, and clips no element.
	sufficientDigitBits = 7
	// maxCarry exceeds every carry's noise: the sampler's terms end at 22 of their deviations.
	maxCarry = 70
)

var getCarryDistribution = sync.OnceValue(func() *gaussian.Distribution {
	return requireValue(gaussian.NewDistribution(gaussian.MinDeviation))
})

// digitClass limits the digits of the tensors of one dtype. Each class has its own budget, so that the many small F32
// tensors of a network take no bits from an F64 one.
type digitClass struct {
	dtype           safetensors.DType
	maxElementCount int
	// budgetDivisor limits the digits' budgets to a part of the scale. A faulty member can use its own anywhere.
	budgetDivisor uint64
}

var digitClasses = [...]digitClass{
	{safetensors.F64, maxF64DigitElementCount, 8}, {safetensors.F32, maxF32DigitElementCount, 32},
}

// listTensors returns the indexes of the tensors with digits, which are the smallest, and their number of elements.
func (class digitClass) listTensors(manifest *Manifest) (indexes []int, elementCount int) {
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() && spec.DType == class.dtype && !manifest.isFlat() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(manifest.Tensors[left].CountElements(), manifest.Tensors[right].CountElements())
	})
	for position, index := range indexes {
		count := manifest.Tensors[index].CountElements()
		if elementCount+count > class.maxElementCount {
			return indexes[:position], elementCount
		}
		elementCount += count
	}
	return indexes, elementCount
}

// countLowDigits returns the number of integers that follow those of the model in an update.
func (manifest *Manifest) countLowDigits() (count int) {
	for _, class := range digitClasses {
		_, elementCount := class.listTensors(manifest)
		count += lowDigitCount * elementCount
	}
	return count
}

// chooseBitCount returns the most bits of a digit that the budgets allow, and what they add to each member's budget.
func (class digitClass) chooseBitCount(
	manifest *Manifest, memberCount int, scale uint64,
) (bitCount int, allowance uint64) {
	_, elementCount := class.listTensors(manifest)
	// A digit has a deviation of 3.02 bases, so the norm exceeds this many bases with a probability below e⁻⁷².
	baseCount := uint64(math.Ceil(3.1 * (math.Sqrt(float64((1+lowDigitCount)*elementCount)) + 12)))
	for bitCount := maxDigitBits; bitCount >= minDigitBits && elementCount > 0; bitCount-- {
		if uint64(memberCount)*baseCount<<bitCount <= min(scale, minScale)/class.budgetDivisor {
			return bitCount, baseCount << bitCount
		}
	}
	return 0, 0
}

// tensorDigits locates the low digits of one tensor. Those of an element are adjacent, with the lowest first. A tensor
// without digits has no bits.
type tensorDigits struct {
	offset, bitCount int
}

// listDigits returns the digits of each tensor.
func (manifest *Manifest) listDigits(budgets Budgets) []tensorDigits {
	digits := make([]tensorDigits, len(manifest.Tensors))
	offset := manifest.CountParameters()
	for classIndex, class := range digitClasses {
		indexes, _ := class.listTensors(manifest)
		for _, index := range indexes {
			digits[index] = tensorDigits{offset, budgets.digitBits[classIndex]}
			offset += lowDigitCount * manifest.Tensors[index].CountElements()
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
	for index, difference := range differences {
		product := float64(difference * factor)
		isTruncated := isNonNegative && product < 0
		if isTruncated {
			// The reduction exceeds the rounding errors of float64, which could take a value that falls to 0 below it.
			product = float64(product * (1 - 0x1p-50))
		}
		whole, fraction := math.Modf(product)
		if fraction /= digits.getLowestUnit(); !isTruncated {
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
