package model

import "slices"

// GetRoundingBound returns the largest distance between a coordinate of Tensors[tensorIndex] after ApplyAggregate and
// the exact result of the creditedCount clipped updates, for a result of at most magnitude in absolute value. It is one
// integer unit for each workstation, plus the final rounding to the dtype. The tensor must be averaged, and
// encoding.NormLimit must be at least its limit. A coordinate that stopAtZero has made 0 is within the bound for
// creditedCount + encoding.MemberCount.
func (manifest *Manifest) GetRoundingBound(
	tensorIndex int, encoding Encoding, credited Weight, creditedCount int, magnitude float64,
) float64 {
	budgets := manifest.NewBudgets(encoding)
	unitCount := float64(creditedCount) * manifest.listDigits(budgets)[tensorIndex].getLowestUnit()
	return manifest.Tensors[tensorIndex].computeErrorBound(unitCount/budgets.getScale(credited), encoding.NormLimit,
		magnitude)
}

// computeErrorBound adds the floating-point errors to those of the integers, which are limitShare times limit.
func (spec TensorSpec) computeErrorBound(limitShare, limit, magnitude float64) float64 {
	bound := float64(limitShare * limit)
	// The computation has fewer than 32 roundings to float64.
	bound += float64((limit + magnitude + bound) * 0x1p-48)
	if spec.DType.GetSize() == 2 {
		return bound + spec.DType.GetSpacing(magnitude+bound)
	}
	return bound + float64(spec.DType.GetSpacing(magnitude+bound)/2)
}

// ErrorBound limits the distance of each element of a tensor from the weighted mean of unclipped updates.
type ErrorBound struct {
	// Settled holds once the tensor's level is at most that of the updates' norm.
	Settled float64 `json:"settled"`
	// Initial also holds before, while the level still follows the tensor's values.
	Initial float64 `json:"initial"`
}

// ListErrorBounds returns the bound of each averaged tensor that is not tied, by name, for a round from the canonical
// file global in which no tensor changes by more than the L2 norm updateNorm. It is GetRoundingBound for a roster whose
// credited members have at least the average weight, and includes stopAtZero. A packed tensor has no bound.
func (manifest *Manifest) ListErrorBounds(
	global []byte, encoding Encoding, updateNorm float64,
) (map[string]ErrorBound, error) {
	tensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil {
		return nil, err
	}
	encoding.NormLevels = nil
	initialLimits := manifest.listLimits(tensors, encoding)
	encoding.NormLevels = manifest.BuildNormLevels(func(int) NormLevel { return ComputeNormLevel(updateNorm) })
	budgets := manifest.NewBudgets(encoding)
	digits := manifest.listDigits(budgets)
	bounds := map[string]ErrorBound{}
	for index, limit := range manifest.listLimits(tensors, encoding) {
		if spec := manifest.Tensors[index]; spec.isEncoded() && budgets.packing.GetPackedCount(index) == 0 {
			unitCount := float64(float64(encoding.MemberCount)*digits[index].getLowestUnit()) +
				digits[index].getMaxOvershoot(encoding.MemberCount)
			limitShare := unitCount / float64(budgets.scale)
			magnitude := spec.findLargestMagnitude(tensors[index]) + updateNorm
			bounds[spec.Name] = ErrorBound{
				Settled: spec.computeErrorBound(limitShare, limit, magnitude),
				Initial: spec.computeErrorBound(limitShare, max(limit, initialLimits[index]), magnitude),
			}
		}
	}
	return bounds, nil
}

func (spec TensorSpec) findLargestMagnitude(data []byte) (largest float64) {
	var buffer tile
	for start := 0; start < spec.CountElements(); start += tileLength {
		values := buffer.load(spec.DType, data, start, spec.CountElements())
		largest = max(largest, slices.Max(values), -slices.Min(values))
	}
	return largest
}
