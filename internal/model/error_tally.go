package model

import (
	"math"
	"slices"
)

// An update states its measured error in tallies, which only the round's sum reveals: one for each tensor, and one that
// counts the members with an error that no other member can outweigh. A tensor's tally is the squared error that the
// member's differences allow the mean, less what the member adds to it. So a light member or a small step needs no
// precision of its own (journal/measured-error.md).
const (
	// maxTensorSquaredError bounds a squared error over the weighted mean of the squared norms of the differences,
	// in a round that is not inexact. maxPackedSquaredError is the bound of a packed tensor.
	maxTensorSquaredError, maxPackedSquaredError = 0.01, 0.1
	// minCreditedShare is the part of the roster's weight that a member assumes to be credited.
	minCreditedShare = 0.25
	// maxErrorTally limits a tally, in multiples of the most that one member's rounding adds to a tensor.
	maxErrorTally = 8
)

// countErrorTallies returns 0 for a benchmark's model, whose workstations report no levels.
func (manifest *Manifest) countErrorTallies(encoding Encoding) int {
	if !encoding.HasErrorTallies || manifest.IsSummed() || manifest.isFlat() && len(encoding.NormLevels) == 0 {
		return 0
	}
	return manifest.countEncodedTensors() + 1
}

// GetEncodedLength returns the number of integers in an update: GetUpdateLength, the tallies and the requested digits.
func (manifest *Manifest) GetEncodedLength(encoding Encoding) int {
	_, requestedLength := manifest.listDigitRequests(encoding)
	return manifest.GetUpdateLength(encoding.Metrics) + manifest.countErrorTallies(encoding) + requestedLength
}

func (manifest *Manifest) selectErrorTallies(vector []int32, encoding Encoding) []int32 {
	return vector[manifest.GetUpdateLength(encoding.Metrics):][:manifest.countErrorTallies(encoding)]
}

// computeTallyAllowance returns the largest norm of a member's tallies.
func (manifest *Manifest) computeTallyAllowance(encoding Encoding) uint64 {
	return uint64(math.Ceil(maxErrorTally * math.Sqrt(float64(manifest.countErrorTallies(encoding)))))
}

// IsInexact reports whether aggregate, the sum of the updates of weight credited, may miss a bound on its error.
func (manifest *Manifest) IsInexact(aggregate []int32, encoding Encoding, credited Weight) bool {
	tallies := manifest.selectErrorTallies(aggregate, encoding)
	return len(tallies) > 0 && (tallies[0] != 0 || slices.Min(tallies) < 0 || credited.getFraction() < minCreditedShare)
}

// writeErrorTallies follows checkTensors.
func (update *update) writeErrorTallies(destination []int32) {
	tallies := update.manifest.selectErrorTallies(destination, update.encoding)
	if len(tallies) == 0 {
		return
	}
	position := 1
	for index := range update.tensors {
		if tensor := &update.tensors[index]; tensor.isEncoded() {
			if tensor.hasUnresolvedValue || tensor.errorTally < -maxErrorTally {
				tallies[0] = 1
			}
			tallies[position] = int32(math.Floor(clampValue(tensor.errorTally, -maxErrorTally, maxErrorTally)))
			position++
		}
	}
}

// computeErrorTally returns the tally of a tensor before rounding, for a bound of maxSquaredError.
func (update *update) computeErrorTally(tensor *tensorUpdate, maxSquaredError float64) float64 {
	if tensor.squaredNorm == 0 {
		return 0
	}
	// Far below the high digit, the errors are those of float64, and a smaller unit would underflow.
	unit := tensor.step.resolution / tensor.factor * max(tensor.step.digits.getLowestUnit(), 0x1p-80)
	countSquaredUnits := func(squaredNorm float64) float64 {
		norm := min(math.Sqrt(squaredNorm)/unit, 0x1p200)
		return float64(norm * norm)
	}
	// The members' random errors are independent, so their squares add up. Any excess may be common to all members.
	elementCount, memberCount := float64(tensor.CountElements()), float64(max(1, update.encoding.MemberCount))
	squaredError := countSquaredUnits(tensor.squaredError)
	variance := min(squaredError, float64(elementCount/4)+float64(3*math.Sqrt(elementCount)))
	squaredBias := squaredError - variance + countSquaredUnits(tensor.squaredStopError)
	allowed := float64(maxSquaredError*countSquaredUnits(tensor.squaredNorm)) - float64(2*squaredBias)
	allowed = min(allowed, minCreditedShare*allowed) / update.weight.getFraction()
	// One deviation beyond the mean square covers a tensor of few elements, and one more each zero's shift.
	deviation := getMaxDeviation(update.encoding.MemberCount)
	squaredDeviation := deviation * deviation / memberCount
	added := float64(2 * (variance + float64(squaredDeviation*float64(1+tensor.zeroCount))))
	return (allowed - added) / (2 * (elementCount + squaredDeviation))
}
