package model

import "math"

// One integer unit is about 2⁻²⁶ of a tensor's limit, which follows its largest differences. That would leave no
// resolution for the variance of pH beside that of a platelet count. So under a large limit, an element with a
// small global value has a smaller limit and unit of its own (journal/bug-resolution-of-small-elements.md).
const (
	// minElementLimitRatio is the least ratio of such an element's limit to its global value.
	minElementLimitRatio = 1 << 14
	// A value within fullLimitValueRatio of the tensor's root mean square has the whole limit, so a tensor can grow
	// by any factor.
	fullLimitValueRatio = 16
	// minElementLimit lets a tiny value grow, and is above the limits that a network's weights usually reach.
	minElementLimit = 1 << 9
)

// elementLimits gives the limit of each element of a tensor. The zero value stands for the tensor's limit in all.
type elementLimits struct {
	// ratio is that of an element's limit to its global value.
	ratio, tensorLimit float64
}

// newElementLimits takes the tensor's global data and its limit. Under a fixed limit, only normalization statistics
// have any, because their limit always follows their largest values. Enough digits replace them.
func (encoding Encoding) newElementLimits(
	spec TensorSpec, role tensorRole, global []byte, limit float64, digits tensorDigits,
) elementLimits {
	isPlain := role == roleWeight && encoding.NormLimit != 0 || encoding.countPackedCoordinates(spec, role, digits) > 0
	isPlain = isPlain || encoding.HasNoise()
	if isPlain || digits.getFractionBits() >= sufficientFractionBits || limit <= minElementLimit || !spec.isEncoded() {
		return elementLimits{}
	}
	ratio := fullLimitValueRatio * limit / spec.computeNorm(global) * math.Sqrt(float64(spec.CountElements()))
	if !isFinite(ratio) {
		return elementLimits{}
	}
	return elementLimits{ratio: max(minElementLimitRatio, ratio), tensorLimit: limit}
}

func (limits elementLimits) areUnequal() bool { return limits.tensorLimit != 0 }

// computeShare returns the limit of an element with the value global, relative to the tensor's. It requires areUnequal.
func (limits elementLimits) computeShare(global float64) float64 {
	if global == 0 {
		return 1 // A zero says nothing about the element's unit.
	}
	return clampValue(limits.ratio*math.Abs(global), minElementLimit, limits.tensorLimit) / limits.tensorLimit
}

// scaleToTensorLimit converts a tile from the units of its elements to that of their tensor.
func (limits elementLimits) scaleToTensorLimit(differences, trained []float64) {
	for index, difference := range differences {
		share := limits.computeShare(trained[index] - difference)
		differences[index] /= share
		trained[index] /= share
	}
}
