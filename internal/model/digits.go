package model

import (
	"cmp"
	"math"
	"math/big"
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
	// An element has as many low digits as the length of its class and the budgets of the roster allow.
	minDigitCount, maxDigitCount = 4, 32
	// These cover covariances of 512 and 127 features.
	maxF64DigitElementCount, maxF32DigitElementCount = 300_000, 1 << 14
	// These limit the low digits to 19.2 MB and 256 KiB of an update.
	maxF64DigitLength, maxF32DigitLength = 16 * maxF64DigitElementCount, minDigitCount * maxF32DigitElementCount
	// With fewer than minDigitBits, the low digits are zero.
	minDigitBits, maxDigitBits = 3, 9
	// maxCarry exceeds every carry's noise: the sampler's terms end at 22 of their deviations.
	maxCarry = 70
)

var getCarryDistribution = sync.OnceValue(func() *gaussian.Distribution {
	return requireValue(gaussian.NewDistribution(gaussian.MinDeviation))
})

// digitClass limits the digits of the tensors of one dtype. Each class has its own budget, so that the many small F32
// tensors of a network take no bits from an F64 one.
type digitClass struct {
	dtype                      safetensors.DType
	maxElementCount, maxLength int
	// budgetDivisor limits the digits' budgets to a part of the scale. A faulty member can use its own anywhere.
	budgetDivisor uint64
}

var digitClasses = [...]digitClass{
	{safetensors.F64, maxF64DigitElementCount, maxF64DigitLength, 8},
	{safetensors.F32, maxF32DigitElementCount, maxF32DigitLength, 32},
}

// digitFormat is the number of low digits of an element, and the bits of each. The zero value has no digits.
type digitFormat struct {
	digitCount, bitCount int
}

// getFractionBits returns the precision that the low digits add.
func (format digitFormat) getFractionBits() int { return format.digitCount * format.bitCount }

func (format digitFormat) arePresent() bool { return format.digitCount > 0 }

// getLowestUnit returns the value of the lowest digit relative to the high one, or 1 without digits.
func (format digitFormat) getLowestUnit() float64 { return math.Ldexp(1, -format.getFractionBits()) }

// getLength returns the number of integers that an update reserves for the low digits of elementCount elements. It
// must not depend on the roster, which is not known when a round opens.
func (class digitClass) getLength(elementCount int) int {
	return elementCount * min(maxDigitCount, class.maxLength/max(1, elementCount))
}

// listTensors returns the indexes of the tensors with digits, which are the smallest, and their number of elements.
func (class digitClass) listTensors(manifest *Manifest) (indexes []int, elementCount int) {
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() && spec.Rule == Averaged && spec.DType == class.dtype && !manifest.isFlat() {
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
		count += class.getLength(elementCount)
	}
	for _, spec := range manifest.Tensors {
		count += (manifest.countSummedDigits(spec) - 1) * spec.CountElements()
	}
	return count
}

// chooseFormat returns the most precise format that the budgets allow, and what it adds to each member's budget.
func (class digitClass) chooseFormat(
	manifest *Manifest, memberCount int, scale uint64,
) (best digitFormat, allowance uint64) {
	_, elementCount := class.listTensors(manifest)
	for digitCount := minDigitCount; digitCount <= class.getLength(elementCount)/max(1, elementCount); digitCount++ {
		baseCount := countDigitBases((1 + digitCount) * elementCount)
		for bitCount := minDigitBits; bitCount <= maxDigitBits; bitCount++ {
			format := digitFormat{digitCount, bitCount}
			if uint64(memberCount)*baseCount<<bitCount <= min(scale, minScale)/class.budgetDivisor &&
				format.getFractionBits() > best.getFractionBits() {
				best = format
				allowance = baseCount << bitCount
			}
		}
	}
	return best, allowance
}

// countDigitBases bounds the norm of length digits, as a multiple of their base. A digit has a deviation of 3.02 bases,
// so the norm exceeds the result with a probability below e⁻⁷².
func countDigitBases(length int) uint64 {
	return uint64(math.Ceil(3.1 * (math.Sqrt(float64(length)) + 12)))
}

// splitCarry returns value as digit + carry·2^bitCount. noise is from getCarryDistribution, and moves the carry.
func splitCarry(value, noise int64, bitCount int) (digit int32, carry int64) {
	shift := getCarryDistribution().FractionBits
	carry = (value<<(shift-bitCount) + noise + 1<<(shift-1)) >> shift
	return int32(value - carry<<bitCount), carry
}

// tensorDigits locates the low digits of one tensor. Those of an element are adjacent, with the lowest first.
type tensorDigits struct {
	offset int
	digitFormat
}

// listDigits returns the digits of each tensor: the requested ones, unless its class has more bits.
func (manifest *Manifest) listDigits(budgets Budgets) []tensorDigits {
	digits := manifest.listClassDigits(budgets)
	for _, request := range budgets.grantedRequests {
		format := digitFormat{request.digitCount, request.bitCount}
		if format.getFractionBits() > digits[request.tensorIndex].getFractionBits() {
			digits[request.tensorIndex] = tensorDigits{budgets.requestedOffset + request.offset, format}
		}
	}
	return digits
}

// listClassDigits returns the digits that each tensor has without a request.
func (manifest *Manifest) listClassDigits(budgets Budgets) []tensorDigits {
	digits := make([]tensorDigits, len(manifest.Tensors))
	classOffset := manifest.CountParameters()
	for classIndex, class := range digitClasses {
		indexes, elementCount := class.listTensors(manifest)
		format := budgets.digitFormats[classIndex]
		offset := classOffset
		for _, index := range indexes {
			digits[index] = tensorDigits{offset, format}
			offset += format.digitCount * manifest.Tensors[index].CountElements()
		}
		classOffset += class.getLength(elementCount)
	}
	return digits
}

// selectLowDigits returns the part of an update or an aggregate that starts with the low digits of the element start.
func (digits tensorDigits) selectLowDigits(vector []int32, start int) []int32 {
	return vector[digits.offset+digits.digitCount*start:]
}

// splitProducts writes the digits of differences times factor, rounded at random to the lowest unit.
// sentinels is from separateSentinels.
func (format digitFormat) splitProducts(
	highDigits, lowDigits []int32, differences []float64, factor float64, source *prg.WordStream,
	sentinels []float64, exactUnit *big.Rat,
) {
	noise := make([]int64, format.digitCount*len(differences))
	getCarryDistribution().FillSamples(noise, source)
	roundingWords := slices.Clone(source.DrawWords(len(differences)))
	words := source.DrawWords(len(noise))
	for index, difference := range differences {
		first := format.digitCount * index
		end := first + format.digitCount
		highDigit := format.splitValue(lowDigits[first:end], float64(difference*factor), words[first:end],
			roundingWords[index])
		if sentinels != nil && sentinels[index] != 0 {
			highDigit += format.subtractSentinel(lowDigits[first:end], sentinels[index], exactUnit)
		}
		var carry int64
		for position := first; position < end; position++ {
			lowDigits[position], carry = splitCarry(int64(lowDigits[position])+carry, noise[position], format.bitCount)
		}
		highDigits[index] = highDigit + int32(carry)
	}
}

// splitValue writes the low digits of value without carries, and returns its high digit. It adds the uniform words to
// the last bit of the float64 and to all below it. With zeros there, a sum would show the values of the sites whose
// values are far smaller than the others.
func (format digitFormat) splitValue(lowDigits []int32, value float64, words []uint32, roundingWord uint32) int32 {
	const float64FractionBits = 52
	randomBitCount := 0
	if value != 0 {
		_, exponent := math.Frexp(value)
		randomBitCount = format.getFractionBits() + exponent - float64FractionBits
	}
	base := float64(int32(1) << format.bitCount)
	highDigit := int32(value)
	remainder := value - float64(highDigit)
	for position := range slices.Backward(lowDigits) {
		remainder = float64(remainder * base)
		if position == 0 {
			remainder = math.Floor(remainder + float64(float64(roundingWord)*0x1p-32))
		}
		digit := int32(remainder)
		remainder -= float64(digit)
		bitCount := min(format.bitCount, max(0, randomBitCount-position*format.bitCount))
		lowDigits[position] = digit + int32(words[position]&(1<<bitCount-1))
	}
	return highDigit
}

// joinDigits returns the value of an element in units of its high digit. The noise of the carries cancels in integers,
// which leave each digit at most half of the base, so the sum of floats has only a small relative error.
func (format digitFormat) joinDigits(highDigit int32, lowDigits []int32) float64 {
	inverseBase := 1 / float64(int32(1)<<format.bitCount)
	var carry int64
	fraction := 0.0
	for _, digit := range lowDigits[:format.digitCount] {
		value := int64(digit) + carry
		carry = (value + 1<<(format.bitCount-1)) >> format.bitCount
		fraction = float64((fraction + float64(value-carry<<format.bitCount)) * inverseBase)
	}
	return float64(int64(highDigit)+carry) + fraction
}
