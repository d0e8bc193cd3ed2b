package model

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/secagg/field"
)

// roundingDeviationCount is the distance from zero, in standard deviations of the roster's rounding error, below which
// a value of a non-negative tensor is not rounded down at random.
const roundingDeviationCount = 8

// wordSource expands a secret seed with AES-256 in counter mode.
type wordSource struct {
	stream cipher.Stream
	words  [tileLength]uint32
}

func newWordSource(seed [32]byte) *wordSource {
	// Each seed is used for one update, so the counter may start at zero.
	return &wordSource{stream: cipher.NewCTR(requireValue(aes.NewCipher(seed[:])), make([]byte, aes.BlockSize))}
}

// drawWords returns count uniform words, which are valid until the next call. count is at most tileLength.
func (source *wordSource) drawWords(count int) []uint32 {
	data := field.AsBytes(source.words[:count])
	clear(data)
	source.stream.XORKeyStream(data, data)
	return source.words[:count]
}

// drawIntegers rounds the clipped update. It lowers the tensors' factors until all of destination fits the budget.
func (update *update) drawIntegers(destination []int32, random io.Reader) error {
	chunks := update.manifest.listChunks()
	seeds := make([][32]byte, len(chunks))
	for index := range seeds {
		if _, err := io.ReadFull(random, seeds[index][:]); err != nil {
			return fmt.Errorf("read a seed for the rounding: %w", err)
		}
	}
	scale := update.encoding.getScale(update.weight, len(destination))
	budget := update.encoding.ComputeBudget(update.weight, len(destination))
	for {
		forEachChunk(chunks, func(index int, chunk chunk) {
			update.roundChunk(destination[chunk.updateOffset:], chunk, scale, newWordSource(seeds[index]))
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

// roundChunk writes the coordinates of chunk to integers, which starts with those of its tensor.
func (update *update) roundChunk(integers []int32, chunk chunk, scale float64, source *wordSource) {
	tensor := &update.tensors[chunk.tensorIndex]
	factor := scale * tensor.factor / tensor.limit
	// meanUnit is the change of the roster's mean for one integer unit.
	meanUnit := tensor.limit / scale * float64(update.weight.SampleCount) / float64(update.weight.TotalSampleCount)
	tensor.forEachTile(chunk.start, chunk.end, func(start int, differences, trained []float64) {
		if tensor.elementLimits.areUnequal() {
			tensor.elementLimits.scaleToTensorLimit(differences, trained)
		}
		words := source.drawWords(len(differences))
		roundProducts(integers[start:], differences, words, factor)
		// Whatever its name, such a tensor may hold variances or counts, which a negative value would turn into NaN.
		if !tensor.hasNegativeValue {
			// Rounding a fall by at most the global value adds a variance of at most that value times meanUnit.
			truncateNearZero(integers[start:], differences, trained, words, factor,
				roundingDeviationCount*roundingDeviationCount*meanUnit)
		}
	})
}
