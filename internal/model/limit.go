package model

import (
	"cmp"
	"math"
	"slices"

	"tavora.example/fedledger/internal/parallel"
)

const (
	// limitHeadroom is the factor by which all tensors of an update may exceed their levels. A level is a median, so
	// without it the workstations with the most samples would be clipped (journal/clipping-and-noise.md).
	limitHeadroom = 2
	// maxInitialElementCount is the most elements that count in the level of a tensor without reports. The norm of all
	// values of a large tensor would leave no resolution for a small step.
	maxInitialElementCount = 4096
	// statisticsShare is the part of a fixed norm limit that statistics use if they change by Encoding.StatisticsLimit.
	statisticsShare = 0.5
	// minReferenceVariance is BatchNorm's usual epsilon. It lets a tensor of zeros grow.
	minReferenceVariance = 1e-5
	// maxReferenceVariance keeps the limit of an F64 variance finite.
	maxReferenceVariance = 1e150
)

// ListNormLimits returns the limit of each averaged tensor that is not tied, by name, for the canonical file global.
// An update is within the limits if its differences, each divided by its tensor's limit, have an L2 norm of at most 1.
func (manifest *Manifest) ListNormLimits(global []byte, encoding Encoding) (map[string]float64, error) {
	tensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil {
		return nil, err
	}
	limits := map[string]float64{}
	for index, limit := range manifest.listLimits(tensors, encoding) {
		if spec := manifest.Tensors[index]; spec.isEncoded() {
			limits[spec.Name] = limit
		}
	}
	return limits, nil
}

// GetMaxNormLimit returns the fixed limit or else the largest adaptive one, which is 0 until some tensor has a level.
// A tensor without a level counts with the largest that listLimits can give it.
func (manifest *Manifest) GetMaxNormLimit(encoding Encoding) float64 {
	limit, maxLevel := 0.0, encoding.NormLevels.getMax()
	for index, factor := range manifest.listLimitFactors(encoding) {
		limit = max(limit, factor*cmp.Or(encoding.NormLevels.GetLevel(index), maxLevel).getNorm())
	}
	return cmp.Or(encoding.NormLimit, limit)
}

// listLimitFactors returns the ratio of each adaptive limit to the norm of its level. All tensors share one budget, and
// each can reach limitHeadroom times its level in the same update.
func (manifest *Manifest) listLimitFactors(encoding Encoding) []float64 {
	factors := manifest.listInverseShares()
	if packing := manifest.NewPacking(encoding); packing.ranges != nil {
		factors = manifest.listPackedInverseShares(packing)
	}
	for index, inverseShare := range factors {
		factors[index] = limitHeadroom * math.Sqrt(inverseShare)
	}
	return factors
}

// listLimits is ListNormLimits in manifest order.
func (manifest *Manifest) listLimits(globalTensors [][]byte, encoding Encoding) []float64 {
	if encoding.HasNoise() {
		return slices.Repeat([]float64{encoding.NormLimit}, len(manifest.Tensors))
	}
	if encoding.NormLimit != 0 {
		return manifest.listFixedLimits(globalTensors, encoding)
	}
	limits := make([]float64, len(manifest.Tensors))
	factors := manifest.listLimitFactors(encoding)
	maxLevel := cmp.Or(encoding.NormLevels.getMax(), MaxNormLevel)
	firstLevelDecrease := manifest.getFirstLevelDecrease(encoding)
	for index, spec := range manifest.Tensors {
		level := encoding.NormLevels.GetLevel(index)
		if spec.isEncoded() && level == 0 {
			// Without reports, the only known scale is that of the tensor's values. A frozen tensor never gets a level,
			// so maxLevel keeps a faulty workstation from changing it by more than the trained ones.
			level = min(spec.computeValueLevel(globalTensors[index]), maxLevel)
			level -= min(level-1, firstLevelDecrease)
		}
		limits[index] = factors[index] * level.getNorm()
	}
	return limits
}

// computeValueLevel returns the level of the values in data, or UnitNormLevel for zeros.
func (spec TensorSpec) computeValueLevel(data []byte) NormLevel {
	elementShare := min(1, maxInitialElementCount/float64(spec.CountElements()))
	return cmp.Or(ComputeNormLevel(spec.computeNorm(data)*math.Sqrt(elementShare)), UnitNormLevel)
}

// listFixedLimits gives each weight tensor the fixed limit. Raw statistics would dwarf the weights in that norm, so the
// limit of a variance follows its own values, and that of a mean their root.
func (manifest *Manifest) listFixedLimits(globalTensors [][]byte, encoding Encoding) []float64 {
	limits := make([]float64, len(manifest.Tensors))
	statisticCount := 0
	for _, layer := range manifest.ListStatistics() {
		spec := manifest.Tensors[layer.VarianceIndex]
		norm := spec.computeNorm(globalTensors[layer.VarianceIndex])
		rootMeanSquare := norm / math.Sqrt(float64(spec.CountElements()))
		limits[layer.VarianceIndex] = clampValue(2*rootMeanSquare, minReferenceVariance, maxReferenceVariance)
		statisticCount += spec.CountElements()
		if layer.MeanIndex >= 0 {
			limits[layer.MeanIndex] = math.Sqrt(limits[layer.VarianceIndex])
			statisticCount += spec.CountElements()
		}
	}
	// Division by ½ compiles to an addition, so without the conversion arm64 would fuse it with the product.
	factor := float64(math.Sqrt(float64(statisticCount))*encoding.StatisticsLimit) / statisticsShare
	for index, reference := range limits {
		limits[index] = cmp.Or(reference*factor, encoding.NormLimit)
	}
	return limits
}

// computeNorm returns the L2 norm of the values in data, with the same bits on every CPU.
func (spec TensorSpec) computeNorm(data []byte) float64 {
	sums := make([]float64, spec.CountElements()/chunkLength+1)
	parallel.ForEachRange(spec.CountElements(), chunkLength, func(start, end int) {
		var buffer tile
		for offset := start; offset < end; offset += tileLength {
			sums[start/chunkLength] += sumFloatSquares(buffer.load(spec.DType, data, offset, end))
		}
	})
	total := 0.0
	for _, sum := range sums {
		total += sum
	}
	return math.Sqrt(total)
}
