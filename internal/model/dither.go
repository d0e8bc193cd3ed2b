package model

import "math"

// goldenRatio is 2⁶⁴ divided by the golden ratio. Its consecutive multiples fill the 64-bit range evenly.
const goldenRatio = 0x9e3779b97f4a7c15

// storeTile rounds the next values of chunk from start to the tensor's dtype.
//
// The mean of many updates is often below half the spacing of a 16-bit dtype, so rounding to nearest would lose it in
// every round. Such a value is rounded up if its fraction exceeds a threshold, which is uniform over the coordinates
// and over the rounds, and the same on all validators.
func (step *tensorStep) storeTile(chunk chunk, start int, values []float64) {
	if step.dtype.GetSize() == 2 {
		var spacings tile
		step.dtype.ListSpacings(spacings[:], values)
		for index, value := range values {
			word := hashIndex(uint64(chunk.updateOffset+start+index)) + step.round*goldenRatio
			spacing := spacings[index]
			lower := float64(math.Floor(value/spacing) * spacing)
			values[index] = lower
			if value-lower > float64(word>>11)*0x1p-53*spacing {
				values[index] = lower + spacing
			}
		}
	}
	step.dtype.EncodeFloats(step.next[start*step.dtype.GetSize():], values)
}

// hashIndex removes the regular pattern of consecutive indexes, which would correlate the errors of a matrix's rows.
func hashIndex(index uint64) uint64 {
	word := (index + 1) * goldenRatio
	return (word ^ word>>32) * goldenRatio
}
