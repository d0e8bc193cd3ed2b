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

// getMaxOvershoot returns the number of units by which rounding can move the sum of memberCount updates. An error of
// random rounding spans one unit, so by Hoeffding's inequality their sum exceeds 6·√memberCount with a probability
// below e⁻⁷². Digits are rounded to the nearest.
func (format digitFormat) getMaxOvershoot(memberCount int) float64 {
	if format.arePresent() {
		return float64(float64(memberCount) * format.getLowestUnit())
	}
	return min(float64(memberCount), 6*math.Sqrt(float64(memberCount)))
}

// drawIntegers rounds the clipped update. It lowers the tensors' factors until all of destination fits the budget.
func (update *update) drawIntegers(destination []int32, random io.Reader) error {
	chunks := update.budgets.packing.splitBlocks(update.manifest.listChunks())
	seeds := make([][32]byte, len(chunks))
	for index := range seeds {
		if _, err := io.ReadFull(random, seeds[index][:]); err != nil {
			return fmt.Errorf("read a seed for the rounding: %w", err)
		}
	}
	budget := update.budgets.ComputeBudget(update.weight)
	clear(destination[update.manifest.CountParameters():update.manifest.GetUpdateLength(nil)]) // Digits may be unused.
	for {
		forEachChunk(chunks, func(index int, chunk chunk) {
			update.roundChunk(destination, chunk, prg.NewWordStream(seeds[index]))
		})
		norm := ComputeNorm(destination)
		if norm <= budget {
			return nil
		}
		// The seeds stay, because a new draw would select errors that point against the update. The two extra units
		// allow for the new rounding errors.
		for index := range update.tensors {
			update.tensors[index].factor *= float64(budget) / float64(norm+2)
		}
	}
}

// roundChunk writes the coordinates of chunk and their low digits to destination.
func (update *update) roundChunk(destination []int32, chunk chunk, source *prg.WordStream) {
	if update.budgets.packing.isBlock(chunk) {
		update.roundBlock(destination[chunk.updateOffset:][chunk.start:chunk.end], chunk, source)
		return
	}
	tensor := &update.tensors[chunk.tensorIndex]
	integers := destination[chunk.updateOffset:]
	factor := update.budgets.getScale(update.weight) * tensor.factor / tensor.limit
	// meanUnit is the change of the roster's mean for one integer unit.
	meanUnit := tensor.limit / float64(update.budgets.scale)
	tensor.forEachTile(chunk.start, chunk.end, func(start int, differences, trained []float64) {
		if tensor.elementLimits.areUnequal() {
			tensor.elementLimits.scaleToTensorLimit(differences, trained)
		}
		if digits := tensor.digits; digits.arePresent() {
			digits.splitProducts(integers[start:], digits.selectLowDigits(destination, start), differences, factor,
				source)
			return
		}
		words := source.DrawWords(len(differences))
		roundProducts(integers[start:], differences, words, factor)
		// Whatever its name, such a tensor may hold variances or counts, which a negative value would turn into NaN.
		if !tensor.hasNegativeValue {
			// Rounding a fall by at most the global value adds a variance of at most that value times meanUnit.
			truncateNearZero(integers[start:], differences, trained, words, factor,
				roundingDeviationCount*roundingDeviationCount*meanUnit)
		}
	})
}
