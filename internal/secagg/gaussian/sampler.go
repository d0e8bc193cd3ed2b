package gaussian

import (
	"math/big"

	"tavora.example/fedledger/internal/secagg/prg"
)

// FillSamples overwrites samples with independent ones, which are as secret as source.
func (distribution *Distribution) FillSamples(samples []int64, source *prg.WordStream) {
	clear(samples)
	for range distribution.termCount {
		words := source.DrawWords(len(samples))
		count := distribution.appendTermsAVX2(samples, words)
		distribution.appendTerms(samples[count:], words[count:], source)
	}
}

// appendTerms shifts each sample by termBits, and adds the term that its word selects.
func (distribution *Distribution) appendTerms(samples []int64, words []uint32, source *prg.WordStream) {
	for index, word := range words {
		selected := int32(word % columnCount)
		column := distribution.columns[selected]
		prefix := word >> columnBits
		if prefix == column.prefix && !distribution.isBelowThreshold(word, source) {
			selected = column.alias
		}
		if prefix > column.prefix {
			selected = column.alias
		}
		samples[index] = samples[index]<<termBits + int64(selected-columnCount/2)
	}
}

// isBelowThreshold draws the suffix of the height that word starts. One word in 2²⁰ needs it.
func (distribution *Distribution) isBelowThreshold(word uint32, source *prg.WordStream) bool {
	var suffix [suffixBits / 8]byte
	source.FillBytes(suffix[:])
	height := big.NewInt(int64(word >> columnBits))
	height.Lsh(height, suffixBits).Add(height, new(big.Int).SetBytes(suffix[:]))
	return height.Cmp(distribution.thresholds[word%columnCount]) < 0
}
