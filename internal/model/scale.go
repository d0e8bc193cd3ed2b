package model

import (
	"fmt"
	"math"
)

// The scale is the norm of the sum of a roster's largest encoded updates, and each tensor has a share of its square.
// The shares follow the tensors' sizes and the scale follows the roster, so that the unit of each tensor is a fixed
// fraction of its typical difference (journal/units-and-digits.md).
const (
	// minScale gives a small model or roster the precision of F32.
	minScale = 1 << 26
	// targetRootMeanSquare is that of the integers of an average member whose tensor is at twice its level. At half
	// the level, the squared rounding error is then 0.46% of the squared norm.
	targetRootMeanSquare = 24
	// maxRoundingError is the ratio of those two squares that CheckPrecision accepts.
	maxRoundingError = 0.01

	// The floor on the tensors' sizes adds a third to a large model, and at least minFloorTotal to a small one.
	floorTotalDivisor = 3
	minFloorTotal     = 1 << 20
	// maxSizeFloor keeps a scalar at its limit below the coordinate limit in the largest roster.
	maxSizeFloor = 1 << 17
)

// listInverseShares returns 1/share for each tensor that updates hold, and 0 for the others. A share is proportional to
// the size, but has a floor. Otherwise a small tensor would get a huge limit, and a faulty workstation could use it up.
func (manifest *Manifest) listInverseShares() []float64 {
	floorTotal := max(minFloorTotal, manifest.CountParameters()/floorTotalDivisor)
	floor := min(maxSizeFloor, floorTotal/manifest.countEncodedTensors())
	inverseShares := make([]float64, len(manifest.Tensors))
	total := 0
	for _, spec := range manifest.Tensors {
		if spec.isEncoded() {
			total += max(floor, spec.CountElements())
		}
	}
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			inverseShares[index] = float64(total) / float64(max(floor, spec.CountElements()))
		}
	}
	return inverseShares
}

func (manifest *Manifest) countEncodedTensors() (count int) {
	for _, spec := range manifest.Tensors {
		if spec.isEncoded() {
			count++
		}
	}
	return count
}

// computeUnitScale returns the scale at which the integers of a tensor at twice its level have a root mean square of at
// least 1, among memberCount members of equal weight.
func (manifest *Manifest) computeUnitScale(memberCount int) float64 {
	length := 0.0
	for index, inverseShare := range manifest.listInverseShares() {
		length = max(length, float64(manifest.Tensors[index].CountElements())*inverseShare)
	}
	return float64(float64(memberCount) * math.Sqrt(length))
}

// computeScale returns the scale of a roster without a ScaleLimit.
func (manifest *Manifest) computeScale(memberCount int) uint64 {
	return max(minScale, uint64(targetRootMeanSquare*manifest.computeUnitScale(memberCount)))
}

// ComputeRoundingError returns the expected squared rounding error over the squared norm, for the least precise tensor
// of an average member's update. That tensor's norm is half its level, the least to which the level settles.
func (manifest *Manifest) ComputeRoundingError(encoding Encoding) float64 {
	if manifest.IsSummed() {
		return 0
	}
	// Random rounding has a mean variance of 1/6.
	const variance, limitRatio = 1.0 / 6, 2 * limitHeadroom
	relativeUnit := limitRatio * manifest.computeUnitScale(encoding.MemberCount) /
		float64(manifest.NewBudgets(encoding).scale)
	return variance * relativeUnit * relativeUnit
}

// CheckPrecision returns an error if a result of ComputeRoundingError is too large.
func CheckPrecision(roundingError float64) error {
	if roundingError > maxRoundingError {
		return fmt.Errorf("the squared rounding error would be up to %.3g%% of an update's squared norm, expected at "+
			"most %g%%", 100*roundingError, 100*maxRoundingError)
	}
	return nil
}
