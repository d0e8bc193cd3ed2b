package model

import (
	"fmt"
	"math"
	"slices"
	"sort"
)

// A packed round sends two neighboring coordinates x₀ and x₁ as the field element x₀ + packingBase·x₁. The members
// share the range of a coordinate by weight, so the sum of their elements unpacks to the sums of their coordinates
// (journal/packing.md).
const (
	// maxPackedSum is the largest magnitude of such a sum at which no element wraps around the field.
	maxPackedSum = 23_169
	packingBase  = 2*maxPackedSum + 1
	// MaxPackedMemberCount is the largest roster that leaves an average member's coordinates a useful range.
	MaxPackedMemberCount = 8000
	// minPeakRatio is the least ratio of that range to the root mean square of a tensor at twice its level.
	minPeakRatio = 3
	// resolutionFactor times the square root of the range is that root mean square in a smaller roster, which so
	// divides its additional bits evenly between resolution and headroom.
	resolutionFactor = 1.5
	// firstPackedLevelDecrease divides the first limits by 64.
	firstPackedLevelDecrease = 6
)

// Packing maps the coordinates of an update or an aggregate to the field elements that carry them, in the same order.
// The zero value has one element for each coordinate.
type Packing struct {
	// packedCounts has the number of packed coordinates at the start of each tensor. It is nil if ranges is.
	packedCounts []int
	ranges       []packedRange
}

// packedRange is the elements [firstElement, endElement), which carry two coordinates each from firstCoordinate on.
type packedRange struct {
	firstElement, endElement, firstCoordinate int
}

// countPackedCoordinates leaves out a tensor with digits, normalization statistics, and the end of a tensor that fills
// no block of the rotation. Those are few, and often need more precision.
func (encoding Encoding) countPackedCoordinates(spec TensorSpec, role tensorRole, hasDigits bool) int {
	if !encoding.IsPacked || !spec.isEncoded() || spec.Rule == Summed || role != roleWeight || hasDigits {
		return 0
	}
	return spec.CountElements() / minBlockLength * minBlockLength
}

// NewPacking depends on IsPacked and on the digits that encoding requests.
func (manifest *Manifest) NewPacking(encoding Encoding) (packing Packing) {
	if !encoding.IsPacked {
		return Packing{}
	}
	requests, requestedLength := manifest.listDigitRequests(encoding)
	if !manifest.areDigitsFew(requestedLength) {
		return Packing{} // The scale of a packed round has no room for their budgets.
	}
	roles := manifest.listRoles()
	digits := manifest.listClassDigits(Budgets{})
	isRequested := make([]bool, len(manifest.Tensors))
	for _, request := range requests {
		isRequested[request.tensorIndex] = true
	}
	packing.packedCounts = make([]int, len(manifest.Tensors))
	var element, coordinate int
	for index, spec := range manifest.Tensors {
		hasDigits := digits[index] != tensorDigits{} || isRequested[index]
		count := encoding.countPackedCoordinates(spec, roles[index], hasDigits)
		if count > 0 {
			packing.packedCounts[index] = count
			packing.ranges = append(packing.ranges, packedRange{element, element + count/2, coordinate})
		}
		if spec.isEncoded() {
			element += spec.CountElements() - count/2
			coordinate += spec.CountElements()
		}
	}
	if packing.ranges == nil {
		return Packing{}
	}
	return packing
}

// CountPackedCoordinates returns the number of coordinates that share an element with another one.
func (packing Packing) CountPackedCoordinates() (count int) {
	for _, packedCount := range packing.packedCounts {
		count += packedCount
	}
	return count
}

// GetPackedCount is CountPackedCoordinates for one tensor of the manifest.
func (packing Packing) GetPackedCount(tensorIndex int) int {
	if packing.packedCounts == nil {
		return 0
	}
	return packing.packedCounts[tensorIndex]
}

// GetCoordinateIndex returns the index of the first coordinate of an element. So the elements [start, end) carry the
// coordinates [GetCoordinateIndex(start), GetCoordinateIndex(end)).
func (packing Packing) GetCoordinateIndex(elementIndex int) int {
	count := sort.Search(len(packing.ranges), func(index int) bool {
		return packing.ranges[index].firstElement > elementIndex
	})
	if count == 0 {
		return elementIndex
	}
	last := packing.ranges[count-1]
	return last.firstCoordinate + elementIndex + min(elementIndex, last.endElement) - 2*last.firstElement
}

// Pack replaces an update that has passed Budgets.CheckEncoded with its signed elements, and returns those.
func (packing Packing) Pack(update []int32) (elements []int32) {
	if packing.ranges == nil {
		return update
	}
	elements = update[:0]
	end := 0
	for _, part := range packing.ranges {
		elements = append(elements, update[end:part.firstCoordinate]...)[:part.endElement]
		pairs := update[part.firstCoordinate:][:2*(part.endElement-part.firstElement)]
		for index := range part.endElement - part.firstElement {
			elements[part.firstElement+index] = pairs[2*index] + packingBase*pairs[2*index+1]
		}
		end = part.firstCoordinate + len(pairs)
	}
	return append(elements, update[end:]...)
}

// Unpack writes the coordinates of the signed elements from the index firstElement on to the start of destination. It
// accepts any elements. destination may start where elements does, because the last element is unpacked first.
func (packing Packing) Unpack(destination, elements []int32, firstElement int) {
	firstCoordinate := packing.GetCoordinateIndex(firstElement)
	getOffset := func(index int) int { return packing.GetCoordinateIndex(firstElement+index) - firstCoordinate }
	for _, part := range slices.Backward(packing.ranges) {
		start := max(0, part.firstElement-firstElement)
		end := min(len(elements), part.endElement-firstElement)
		if start >= end {
			continue
		}
		copy(destination[getOffset(end):], elements[end:])
		splitElements(destination[getOffset(start):getOffset(end)], elements[start:end])
		elements = elements[:start]
	}
	if len(elements) > 0 && &destination[0] != &elements[0] {
		copy(destination, elements)
	}
}

// splitElements writes the two coordinates of each element to pairs, from the last one on.
func splitElements(pairs, elements []int32) {
	for index := len(elements) - 1; index >= 0; index-- {
		// The bias makes the dividend positive, so that the quotient is rounded to nearest.
		const bias = 1 << 16
		element := elements[index]
		high := int32(uint64(int64(element)+bias*packingBase+maxPackedSum)/packingBase) - bias
		pairs[2*index+1] = high
		pairs[2*index] = element - packingBase*high
	}
}

// listPackedSizes returns the size to which each tensor's share of the scale is proportional. A packed tensor has no
// floor, because all packed coordinates have one range. The floors of the others add at most a third to the packed
// coordinates, which keeps the budget of a roster below the norm of uniform garbage.
func (manifest *Manifest) listPackedSizes(packing Packing) (sizes []int, total int) {
	floor := min(maxSizeFloor, packing.CountPackedCoordinates()/floorTotalDivisor/manifest.countEncodedTensors())
	sizes = make([]int, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		switch {
		case packing.packedCounts[index] > 0:
			sizes[index] = spec.CountElements()
		case spec.isEncoded():
			sizes[index] = max(floor, spec.CountElements())
		}
		total += sizes[index]
	}
	return sizes, total
}

// listPackedInverseShares is listInverseShares for a packed round.
func (manifest *Manifest) listPackedInverseShares(packing Packing) []float64 {
	sizes, total := manifest.listPackedSizes(packing)
	inverseShares := make([]float64, len(sizes))
	for index, size := range sizes {
		if size > 0 {
			inverseShares[index] = float64(total) / float64(size)
		}
	}
	return inverseShares
}

// getPackedScale returns the part of maxPackedSum that memberCount members share by weight. With the rest, each
// can round its share up.
func getPackedScale(memberCount int) uint64 { return uint64(max(1, maxPackedSum-memberCount)) }

// computePackedRootMeanSquare is targetRootMeanSquare for a packed round.
func computePackedRootMeanSquare(memberCount int) float64 {
	averageRange := float64(getPackedScale(memberCount)) / float64(max(1, memberCount))
	return min(averageRange/minPeakRatio, resolutionFactor*math.Sqrt(averageRange))
}

// getFirstLevelDecrease returns how far the levels of a model's first round are below those of the tensors' values. A
// packed round has no precision to spare for a generous guess, and one whose limits are too small is repeated.
func (manifest *Manifest) getFirstLevelDecrease(encoding Encoding) NormLevel {
	if encoding.NormLevels.getMax() != 0 || manifest.NewPacking(encoding).ranges == nil {
		return 0
	}
	return firstPackedLevelDecrease
}

// applyPacking sets the scales of a packed round.
func (budgets *Budgets) applyPacking(manifest *Manifest, encoding Encoding) {
	budgets.packing = manifest.NewPacking(encoding)
	if budgets.packing.ranges == nil {
		return
	}
	_, total := manifest.listPackedSizes(budgets.packing)
	budgets.packedScale = getPackedScale(encoding.MemberCount)
	budgets.scale = uint64(computePackedRootMeanSquare(encoding.MemberCount) * float64(max(1, encoding.MemberCount)) *
		math.Sqrt(float64(total)))
}

// GetPacking returns the packing of the roster's updates.
func (budgets Budgets) GetPacking() Packing { return budgets.packing }

// ComputePackedLimit returns the largest magnitude of a packed coordinate of a member with a valid weight, or the
// largest int32 if no coordinate is packed.
func (budgets Budgets) ComputePackedLimit(weight Weight) int32 {
	if budgets.packing.ranges == nil {
		return math.MaxInt32
	}
	return int32(weight.computePart(budgets.packedScale))
}

// checkPackedRange returns an error if a packed coordinate of update could make a sum carry into its neighbor.
func (budgets Budgets) checkPackedRange(update []int32, weight Weight) error {
	limit := budgets.ComputePackedLimit(weight)
	for _, part := range budgets.packing.ranges {
		for index, value := range update[part.firstCoordinate:][:2*(part.endElement-part.firstElement)] {
			if uint32(value+limit) > uint32(2*limit) {
				return fmt.Errorf("coordinate %d of the encoded update is packed and has a magnitude above %d",
					part.firstCoordinate+index, limit)
			}
		}
	}
	return nil
}
