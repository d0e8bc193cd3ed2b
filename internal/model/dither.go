package model

// goldenRatio is 2⁶⁴ divided by the golden ratio. Its consecutive multiples fill the 64-bit range evenly.
const goldenRatio = 0x9e3779b97f4a7c15

// storeTile rounds the next values of chunk from start to the tensor's dtype.
//
// The mean of many updates is often below half the spacing of a 16-bit dtype, so rounding to nearest would lose it in
// every round. Such a value is rounded up if its fraction exceeds a threshold, which is uniform over the coordinates
// and over the rounds, and the same on all validators.
func (step *tensorStep) storeTile(chunk chunk, start int, values []float64) {
	if step.dtype.GetSize() == 2 {
		var buffer tile
		thresholds := buffer[:len(values)]
		firstIndex := uint64(chunk.updateOffset + start)
		phase := step.round * goldenRatio
		for index := range thresholds {
			thresholds[index] = float64(int64((hashIndex(firstIndex+uint64(index))+phase)>>11)) * 0x1p-53
		}
		roundAtThresholds(values, thresholds, step.dtype.GetSpacing(1), step.dtype.GetSpacing(0))
	}
	step.dtype.EncodeFloats(step.data[start*step.dtype.GetSize():], values)
}

// hashIndex removes the regular pattern of consecutive indexes, which would correlate the errors of a matrix's rows.
func hashIndex(index uint64) uint64 {
	word := (index + 1) * goldenRatio
	return (word ^ word>>32) * goldenRatio
}
