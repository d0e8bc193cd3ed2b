package model

import (
	"fmt"
	"io"
	"math"

	"tavora.example/fedledger/internal/secagg/prg"
)

// roundingDeviationCount is the distance from zero, in standard deviations of the roster's rounding error, below which
// a value of a non-negative tensor is not rounded down at random.
const roundingDeviationCount = 8

// floatOvershoot times a global value exceeds the errors of float64 in the next one.
const floatOvershoot = 0x1p-47

// getMaxDeviation returns the number of units by which rounding can move the sum of memberCount updates. An error of
// random rounding spans one unit, so by Hoeffding's inequality their sum exceeds 6·√memberCount with a probability
// below e⁻⁷².
func getMaxDeviation(memberCount int) float64 {
	return min(float64(max(1, memberCount)), 6*math.Sqrt(float64(max(1, memberCount))))
}

// getMaxOvershoot returns how far beyond zero the members' zeroShift can take a value, in units of the high digit.
func (format digitFormat) getMaxOvershoot(memberCount int) float64 {
	const floatMargin = 0x1p-16
	unitCount := float64(memberCount)
	if !format.arePresent() { // A sentinel's digits are rounded away from zero in any roster.
		unitCount = min(unitCount, 2*getMaxDeviation(memberCount))
	}
	return float64((unitCount + floatMargin) * format.getLowestUnit())
}

// zeroShift takes a value that the trainer has set to 0 a little beyond zero. If all members do so, their sum crosses
// zero despite its rounding, and stopAtZero makes it exactly 0.
type zeroShift struct {
	// unit is the difference of the member's lowest digit.
	unit        float64
	memberCount int
}

// extendDifference rounds away from zero. In a large roster, a part of one unit outweighs the random rounding too.
func (shift zeroShift) extendDifference(difference float64) float64 {
	unitCount := float64(math.Abs(difference) / shift.unit * (1 + floatOvershoot/2))
	if share := getMaxDeviation(shift.memberCount) / float64(max(1, shift.memberCount)); share < 0.5 {
		return math.Copysign((unitCount+share)*shift.unit, difference)
	}
	return math.Copysign(math.Ceil(unitCount)*shift.unit, difference)
}

// drawIntegers rounds the clipped update. It lowers the tensors' factors until all of destination fits the budget,
// and sets their roundingError.
func (update *update) drawIntegers(destination []int32, random io.Reader) error {
	chunks := update.budgets.packing.splitBlocks(update.manifest.listChunks())
	seeds := make([][32]byte, len(chunks))
	for index := range seeds {
		if _, err := io.ReadFull(random, seeds[index][:]); err != nil {
			return fmt.Errorf("read a seed for the rounding: %w", err)
		}
	}
	budget := update.budgets.ComputeBudget(update.weight) - update.budgets.tallyAllowance
	// Digits may be unused, and the tallies follow later.
	clear(destination[update.manifest.CountParameters():update.manifest.GetUpdateLength(nil)])
	clear(destination[update.manifest.GetUpdateLength(update.encoding.Metrics):])
	errors := make([]roundingError, len(chunks))
	for {
		forEachChunk(chunks, func(index int, chunk chunk) {
			errors[index] = update.roundChunk(destination, chunk, prg.NewWordStream(seeds[index]))
		})
		norm := ComputeNorm(destination)
		if norm <= budget {
			for index, chunk := range chunks {
				update.tensors[chunk.tensorIndex].addError(errors[index])
			}
			return nil
		}
		// The seeds stay, because a new draw would select errors that point against the update. The two extra units
		// allow for the new rounding errors.
		for index := range update.tensors {
			update.tensors[index].factor *= float64(budget) / float64(norm+2)
		}
	}
}

// roundChunk writes the coordinates of chunk and their low digits to destination, and measures their error. That of a
// clipped tensor is relative to its clipped differences.
func (update *update) roundChunk(destination []int32, chunk chunk, source *prg.WordStream) (measured roundingError) {
	tensor := &update.tensors[chunk.tensorIndex]
	integers := destination[chunk.updateOffset:]
	step := tensor.step
	step.resolution /= tensor.factor
	if update.budgets.packing.isBlock(chunk) {
		update.roundBlock(integers[chunk.start:chunk.end], chunk, source)
		return roundingError{squaredError: tensor.measureBlock(step, chunk, integers[chunk.start:chunk.end])}
	}
	factor := update.budgets.getScale(update.weight) * tensor.factor / tensor.limit
	// meanUnit is the change of the roster's mean for one integer unit.
	meanUnit := tensor.limit / float64(update.budgets.scale)
	digits, memberCount := step.digits, update.encoding.MemberCount
	overshoot := meanUnit * digits.getMaxOvershoot(memberCount)
	shift := zeroShift{digits.getLowestUnit() / factor, memberCount}
	tensor.forEachTile(chunk.start, chunk.end, func(start int, differences, trained []float64) {
		var buffer tile
		shifted := measured.shiftZeros(&buffer, differences, trained, shift, overshoot)
		if digits.arePresent() {
			values, sentinels := tensor.separateSentinels(start, shifted, trained)
			digits.splitProducts(integers[start:], digits.selectLowDigits(destination, start), values, factor, source,
				sentinels, step.exactUnit)
		} else {
			words := source.DrawWords(len(differences))
			roundProducts(integers[start:], shifted, words, factor)
			// Whatever its name, such a tensor may hold variances or counts, which a negative value would turn into
			// NaN. Rounding a fall by at most the global value adds a variance of at most that value times meanUnit.
			if !tensor.hasNegativeValue {
				truncateNearZero(integers[start:], differences, trained, words, factor,
					roundingDeviationCount*roundingDeviationCount*meanUnit)
			}
		}
		measured.squaredError += step.measureTile(differences, start, integers[start:], destination)
	})
	return measured
}

// shiftZeros returns differences, or a copy in buffer with shift for each value that became 0. It also counts those
// values, and measures what stopAtZero would take from the others.
func (measured *roundingError) shiftZeros(
	buffer *tile, differences, trained []float64, shift zeroShift, overshoot float64,
) []float64 {
	shifted := differences
	for index, value := range trained {
		if math.Abs(value) > overshoot {
			continue
		}
		difference := differences[index]
		if value != 0 || difference == 0 {
			stopError := value - stopAtZero(value-difference, value, overshoot)
			measured.squaredStopError += float64(stopError * stopError)
			continue
		}
		if &shifted[0] == &differences[0] {
			shifted = buffer[:copy(buffer[:], differences)]
		}
		shifted[index] = shift.extendDifference(difference)
		measured.zeroCount++
	}
	return shifted
}
