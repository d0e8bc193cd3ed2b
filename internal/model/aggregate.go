package model

import "tavora.example/fedledger/internal/model/safetensors"

// ApplyAggregate returns the canonical file of the weighted mean of the credited workstations' trained models.
// aggregate is the sum of their updates and credited.SampleCount the sum of their sample counts.
//
// A result beyond the range of its dtype saturates, and a variance stays positive and at least half its global value.
// Refusing such a result instead would let one workstation block the model with an update within its limit.
//
// It returns global itself and false if a coordinate exceeds credited.GetEncodedLimit, or if an argument does not
// match the manifest. It never modifies global.
func (manifest *Manifest) ApplyAggregate(
	global []byte, aggregate []int32, credited Weight,
) (next []byte, isApplied bool) {
	layout := requireValue(manifest.newLayout())
	globalTensors, err := manifest.splitCanonical(layout, global)
	if err != nil || len(aggregate) != manifest.CountParameters() {
		return global, false
	}
	next, nextTensors := manifest.newFile(layout)
	isVariance := make([]bool, len(manifest.Tensors))
	for _, layer := range manifest.ListStatistics() {
		isVariance[layer.VarianceIndex] = true
	}
	err = manifest.forEachChunk(func(chunk chunk) error {
		sums := aggregate[chunk.updateOffset:]
		if err := CheckEncoded(sums[chunk.start:chunk.end], credited); err != nil {
			return err
		}
		spec := manifest.Tensors[chunk.tensorIndex]
		unit := 1 / credited.getScale(spec.Bound)
		hasFloor := isVariance[chunk.tensorIndex]
		if spec.DType == safetensors.F32 && !hasFloor && tryApplyF32(nextTensors[chunk.tensorIndex][4*chunk.start:],
			globalTensors[chunk.tensorIndex][4*chunk.start:], sums[chunk.start:chunk.end], unit) {
			return nil
		}
		smallest, largest := spec.DType.GetPositiveRange()
		var buffer tile
		for start := chunk.start; start < chunk.end; start += tileLength {
			values := buffer.load(spec.DType, globalTensors[chunk.tensorIndex], start, chunk.end)
			for index, sum := range sums[start:][:len(values)] {
				lowest := -largest
				if hasFloor {
					lowest = max(values[index]/2, smallest)
				}
				// The outer conversion forbids a fused multiply-add.
				values[index] = clampValue(values[index]+float64(float64(sum)*unit), lowest, largest)
			}
			spec.DType.EncodeFloats(nextTensors[chunk.tensorIndex][start*spec.DType.GetSize():], values)
		}
		return nil
	})
	if err != nil {
		return global, false
	}
	indexes := manifest.indexByName()
	for index, spec := range manifest.Tensors {
		if spec.Rule == Kept {
			copy(nextTensors[index], globalTensors[index])
		} else if spec.TiedTo != "" {
			copy(nextTensors[index], nextTensors[indexes[spec.TiedTo]])
		}
	}
	return next, true
}

// clampValue returns the nearest value in [lowest, largest], and lowest for NaN.
func clampValue(value, lowest, largest float64) float64 {
	switch {
	case value > largest:
		return largest
	case value >= lowest:
		return value
	}
	return lowest
}

// GetRoundingBound returns the largest distance between a coordinate of Tensors[tensorIndex] after ApplyAggregate and
// the exact weighted mean of the creditedCount trained models, for a mean of at most magnitude in absolute value.
// It is one integer unit for each workstation, plus the final rounding to the dtype. It is 0 for a kept tensor.
// It does not hold for a variance whose mean is below half its global value.
func (manifest *Manifest) GetRoundingBound(
	tensorIndex int, credited Weight, creditedCount int, magnitude float64,
) float64 {
	spec := manifest.Tensors[tensorIndex]
	if spec.Rule == Kept {
		return 0
	}
	quantizationError := float64(creditedCount) / credited.getScale(spec.Bound)
	arithmeticError := float64((spec.Bound + magnitude + quantizationError) * 0x1p-48) // under 32 float64 roundings
	return quantizationError + arithmeticError +
		float64(spec.DType.GetSpacing(magnitude+quantizationError+arithmeticError)/2)
}
