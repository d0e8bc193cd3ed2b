package model

import (
	"crypto/aes"
	"crypto/cipher"
	"math"
	"sync"

	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// The high bits of a uniform word select one of cellCount intervals of equal probability.
	cellBits  = 12
	cellCount = 1 << cellBits
	cellWidth = 1 << (32 - cellBits)
	// Linear interpolation is within 10⁻³ of the normal quantile, except in tailCellCount cells at each end.
	tailCellCount = 8
)

// quantileCell holds the quantile at the start of a cell, and its increase for each word in the cell.
type quantileCell struct{ start, slope float32 }

type quantileTable [cellCount]quantileCell

var getQuantileTable = sync.OnceValue(func() *quantileTable {
	table := new(quantileTable)
	for cell := uint32(tailCellCount); cell < cellCount-tailCellCount; cell++ {
		start := computeNormalQuantile(cell * cellWidth)
		table[cell].start = float32(start)
		table[cell].slope = float32((computeNormalQuantile((cell+1)*cellWidth) - start) / cellWidth)
	}
	return table
})

// loadCells sets the cells of words up to the first word in a tail, and returns their number. Inlined beside the call
// that handles a tail, the loop would spill its registers for each word.
//
//go:noinline
func (table *quantileTable) loadCells(cells []quantileCell, words []uint32) int {
	cells = cells[:len(words)]
	inner := table[tailCellCount : cellCount-tailCellCount]
	for index, word := range words {
		// The unsigned subtraction wraps around, so one comparison finds both tails.
		position := uint(word/cellWidth) - tailCellCount
		if position >= uint(len(inner)) {
			return index
		}
		cells[index] = inner[position]
	}
	return len(words)
}

// computeNormalQuantile maps a uniform word to a standard normal value.
func computeNormalQuantile(word uint32) float64 {
	return float64(math.Sqrt2 * math.Erfinv(float64(2*int64(word)+1-1<<32)/(1<<32)))
}

// noiseSource expands a secret seed with AES-256 in counter mode.
type noiseSource struct {
	stream cipher.Stream
	words  [tileLength]uint32
	cells  [tileLength]quantileCell
}

func newNoiseSource(seed [32]byte) *noiseSource {
	// Each seed is used once, so the counter may start at zero.
	return &noiseSource{stream: cipher.NewCTR(requireValue(aes.NewCipher(seed[:])), make([]byte, aes.BlockSize))}
}

// drawWords returns count uniform words, which are valid until the next call.
func (source *noiseSource) drawWords(count int) []uint32 {
	data := field.AsBytes(source.words[:count])
	clear(data)
	source.stream.XORKeyStream(data, data)
	return source.words[:count]
}

// multiplyByNormals multiplies each of a tile of values by its own normal value with mean 0 and deviation.
func (source *noiseSource) multiplyByNormals(values []float64, deviation float64) {
	table := getQuantileTable()
	words := source.drawWords(len(values))[:len(values)]
	cells := source.cells[:len(words)]
	for index := 0; index < len(words); index++ {
		index += table.loadCells(cells[index:], words[index:])
		if index < len(words) {
			values[index] *= computeNormalQuantile(words[index])
			cells[index] = quantileCell{start: 1}
		}
	}
	multiplyByQuantiles(values, cells, words, deviation)
}
