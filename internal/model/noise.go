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

// quantileTable holds the quantile at the start of each cell, and its increase for each word in the cell.
type quantileTable [cellCount]struct{ start, slope float32 }

var getQuantileTable = sync.OnceValue(func() *quantileTable {
	table := new(quantileTable)
	for cell := uint32(tailCellCount); cell < cellCount-tailCellCount; cell++ {
		start := computeNormalQuantile(cell * cellWidth)
		table[cell].start = float32(start)
		table[cell].slope = float32((computeNormalQuantile((cell+1)*cellWidth) - start) / cellWidth)
	}
	return table
})

// computeNormalQuantile maps a uniform word to a standard normal value.
func computeNormalQuantile(word uint32) float64 {
	return float64(math.Sqrt2 * math.Erfinv(float64(2*int64(word)+1-1<<32)/(1<<32)))
}

// noiseSource expands a secret seed with AES-256 in counter mode.
type noiseSource struct {
	stream cipher.Stream
	words  [tileLength]uint32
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
	for index, word := range source.drawWords(len(values))[:len(values)] {
		cell := word / cellWidth
		normal := float64(table[cell].start + float32(table[cell].slope*float32(word%cellWidth)))
		// The unsigned subtraction wraps around, so one comparison finds both tails.
		if cell-tailCellCount >= cellCount-2*tailCellCount {
			normal = computeNormalQuantile(word)
		}
		values[index] *= normal * deviation
	}
}

// roundSums multiplies the sums of a tile of differences and their noise by factor, and rounds each up with a
// probability equal to its fraction. The expected integer is thus the exact value, so differences far below one unit
// still add up over the members of a roster.
func (source *noiseSource) roundSums(destination []int32, differences, noise []float64, factor float64) {
	count := len(differences)
	destination = destination[:count]
	noise = noise[:count]
	factor *= 0x1p32
	for index, fraction := range source.drawWords(count)[:count] {
		destination[index] = int32((int64((differences[index]+noise[index])*factor) + int64(fraction)) >> 32)
	}
}
