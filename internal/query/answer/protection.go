package answer

import (
	"math"
	"strconv"
)

// protection is the least positive count that an answer shows, or 0 for any.
//
// Blanking a small cell is not enough, because the totals and means of other questions give it back. So every count is
// known only to its band, which is the same for all tables, and every other statistic either follows from bands or is
// rounded by more than that many rows can move it (journal/queries.md).
type protection float64

// scoreDeviation is about how far the score of one row is from a mean score between 0 and 1.
const scoreDeviation = 0.1

func (size protection) isSmall(count float64) bool { return count > 0 && count < float64(size) }

// roundDown returns the start of the band of count.
func (size protection) roundDown(count float64) float64 {
	return math.Floor(count/float64(size)) * float64(size)
}

// getBand returns the band of count, with its middle as the estimate. Zero is a band of its own.
func (size protection) getBand(count float64) Value {
	if size == 0 || count == 0 {
		return newValue(count)
	}
	start := size.roundDown(count)
	return Value{Estimate: start + math.Floor(float64(size)/2), Low: max(1, start), High: start + float64(size) - 1}
}

// showCount is getBand for a reader.
func (size protection) showCount(count float64) Value {
	band := size.getBand(count).clamp(0, math.Inf(1))
	if size.isSmall(count) {
		band.Estimate = math.NaN()
		band.IsSuppressed = true
	}
	return band
}

// showShare returns part / (part + restWeight·rest), for two counts.
func (size protection) showShare(part, rest, restWeight float64) Value {
	partBand := size.getBand(part)
	restBand := size.getBand(rest)
	compute := func(part, rest float64) float64 { return divide(part, part+restWeight*rest) }
	return Value{
		Estimate: compute(partBand.Estimate, restBand.Estimate),
		Low:      compute(partBand.Low, restBand.High), High: compute(partBand.High, restBand.Low),
	}.clamp(0, 1)
}

// showMean rounds a mean over count rows, whose terms have deviation.
func (size protection) showMean(mean Value, deviation, count float64) Value {
	if size.isSmall(count) {
		return suppressed
	}
	if size == 0 || count == 0 {
		return mean
	}
	// The step has one significant digit, so that it shows neither deviation nor count.
	minStep := float64(size) * deviation / size.roundDown(count)
	unit := math.Pow10(int(math.Floor(math.Log10(minStep))))
	step := math.Ceil(minStep/unit) * unit
	rounded := mean.transform(func(number float64) float64 { return math.Round(number/step) * step })
	rounded.Low -= step / 2
	rounded.High += step / 2
	return rounded.transform(func(number float64) float64 { return roundToDigits(number, 14) })
}

// showTest returns the statistic of a test or its p-value. involvesSmallCell suppresses it.
func (size protection) showTest(number float64, involvesSmallCell bool) Value {
	switch {
	case involvesSmallCell:
		return suppressed
	case size > 0 && number > 0:
		rounded := roundToDigits(number, 2)
		halfStep := getLastDigitUnit(rounded, 2) / 2
		return Value{Estimate: rounded, Low: rounded - halfStep, High: rounded + halfStep}.
			transform(func(number float64) float64 { return roundToDigits(number, 3) })
	}
	return newValue(number)
}

// getLastDigitUnit returns the value of a 1 in the last of digitCount significant digits of number.
func getLastDigitUnit(number float64, digitCount int) float64 {
	return math.Pow(10, math.Floor(math.Log10(math.Abs(number)*(1+0x1p-40)))+1-float64(digitCount))
}

func roundToDigits(number float64, digitCount int) float64 {
	if number == 0 {
		return 0 // Negative zero would show its sign.
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'g', digitCount, 64), 64) // It parses NaN and Inf too.
	return rounded
}
