//go:build goexperiment.simd && amd64

package gaussian

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// appendTermsAVX2 is the vector part of appendTerms, and returns the number of words that it has processed. It stops
// before the first vector with a word that needs a suffix.
func (distribution *Distribution) appendTermsAVX2(samples []int64, words []uint32) (count int) {
	if !archsimd.X86.AVX2() {
		return 0
	}
	table := &distribution.packedColumns
	loadColumns := func(words []uint32) archsimd.Uint32x4 { // archsimd has no gather.
		return archsimd.Uint32x4{}.SetElem(0, table[words[0]%columnCount]).SetElem(1, table[words[1]%columnCount]).
			SetElem(2, table[words[2]%columnCount]).SetElem(3, table[words[3]%columnCount])
	}
	indexMask := archsimd.BroadcastUint32x8(columnCount - 1)
	center := archsimd.BroadcastInt32x8(columnCount / 2)
	// A shift by a scalar would put an SSE instruction into the loop (journal/sse-transitions.md).
	columnShift := archsimd.BroadcastUint32x8(columnBits)
	groups := lanes.Split[[8]uint32](words)
	sums := lanes.Split[[2]archsimd.Int64x4](samples)[:len(groups)]
	for ; count < len(groups); count++ {
		group, sum := groups[count][:], &sums[count]
		word := *lanes.ViewUint32x8(group)
		column := archsimd.Uint32x8{}.SetLo(loadColumns(group)).SetHi(loadColumns(group[4:]))
		prefix := word.ShiftRight(columnShift).AsInt32x8()
		threshold := column.ShiftRight(columnShift).AsInt32x8()
		if prefix.Equal(threshold).ToBits() != 0 {
			break
		}
		term := column.Merge(word, prefix.Greater(threshold)).And(indexMask).AsInt32x8().Sub(center)
		sum[0] = sum[0].ShiftAllLeft(termBits).Add(term.GetLo().ExtendToInt64())
		sum[1] = sum[1].ShiftAllLeft(termBits).Add(term.GetHi().ExtendToInt64())
	}
	archsimd.ClearAVXUpperBits()
	return 8 * count
}
