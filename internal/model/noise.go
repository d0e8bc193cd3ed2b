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
	words  [2 * tileLength]uint32
}

func newNoiseSource(seed [32]byte) *noiseSource {
	// Each seed is used once, so the counter may start at zero.
	return &noiseSource{stream: cipher.NewCTR(requireValue(aes.NewCipher(seed[:])), make([]byte, aes.BlockSize))}
}

// roundWithNoise multiplies a tile of differences by factor and adds Gaussian noise. It then rounds up with a
// probability equal to the fraction. The expected integer is thus the exact value, so differences far below one unit
// still add up over the members of a roster.
func (source *noiseSource) roundWithNoise(destination []int32, differences []float64, factor, deviation float64) {
	count := len(differences)
	data := field.AsBytes(source.words[:2*count])
	clear(data)
	source.stream.XORKeyStream(data, data)
	table := getQuantileTable()
	fractions := source.words[count:][:count]
	for index, word := range source.words[:count] {
		cell := word / cellWidth
		noise := float64(table[cell].start + float32(table[cell].slope*float32(word%cellWidth)))
		// The unsigned subtraction wraps around, so one comparison finds both tails.
		if cell-tailCellCount >= cellCount-2*tailCellCount {
			noise = computeNormalQuantile(word)
		}
		value := float64(differences[index]*factor) + float64(noise*deviation)
		destination[index] = int32((int64(value*0x1p32) + int64(fractions[index])) >> 32)
	}
}
