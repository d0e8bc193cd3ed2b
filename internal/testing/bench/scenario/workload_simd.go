//go:build goexperiment.simd && amd64

package scenario

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// fillSequence equals fillSequencePortable, with eight coordinates for each step where the CPU has AVX2.
func fillSequence(destination []int32, word, step uint32, droppedBits uint8) {
	const laneCount = 8
	if archsimd.X86.AVX2() {
		var first [laneCount]uint32
		for lane := range first {
			first[lane] = word + uint32(lane)*step
		}
		word += step * uint32(len(destination)/laneCount*laneCount)
		words := *lanes.ViewUint32x8(first[:])
		steps, multiplier := archsimd.BroadcastUint32x8(laneCount*step), archsimd.BroadcastUint32x8(updateMultiplier)
		shift := archsimd.BroadcastUint32x8(15)
		// An arithmetic shift by a variable count compiles to an SSE move, so the sign is extended in two more steps.
		finalShift := archsimd.BroadcastUint32x8(uint32(droppedBits))
		signBit := archsimd.BroadcastUint32x8(1 << 31 >> droppedBits)
		for ; len(destination) >= laneCount; destination = destination[laneCount:] {
			mixed := words.ShiftRight(shift).Xor(words).Mul(multiplier)
			*lanes.ViewInt32x8(destination) = mixed.ShiftRight(finalShift).Xor(signBit).Sub(signBit).AsInt32x8()
			words = words.Add(steps)
		}
		archsimd.ClearAVXUpperBits()
	}
	fillSequencePortable(destination, word, step, droppedBits)
}
