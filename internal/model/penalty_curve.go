package model

import (
	"cmp"
	"math"
	"slices"
)

// A new adaptive optimizer maps all weights without data through one odd, nonlinear function of their global values.
// Dense parameters that fall from a random start or from earlier noise each depend on their own data, so they lie on
// no such curve (journal/bug-small-tensors-show-rare-codes.md).

const (
	// curveSlopeTolerance is the relative error within which two successive slopes agree. Chance gives one in fifty.
	curveSlopeTolerance = 1.0 / 8
	// One triple on a curve outweighs curveTripleScore others, and evidence needs minCurveTripleCount more.
	curveTripleScore    = 4
	minCurveTripleCount = 12
	// A curve must deviate from a straight line by more than curveRoundingCount rounding errors.
	curveRoundingCount = 8
	// A weight has data if its ratio is at least minCurveDistance from that of the curve. The curve may oscillate
	// between two points whose global values differ by more than the factor maxCurveGapRatio.
	minCurveDistance = 1.0 / 16
	maxCurveGapRatio = 1.5
	// Such a weight gets no floor in maxExemptUpdateCount updates. A small coefficient then leaves the range in which
	// the curve is known, so the evidence does not recur.
	maxExemptUpdateCount = 64
)

// curvePoint is a weight that is mirrored to a positive global value.
type curvePoint struct {
	weightSample
	elementIndex int
}

// findPenaltyCurve reports whether many weights in some range of magnitudes lie on one such curve. It also sets
// tensor.exemptUpdateCounts.
func (tensor *tensorUpdate) findPenaltyCurve() (isFound bool) {
	tensor.exemptUpdateCounts = make([]uint8, tensor.CountElements())
	for index, previous := range tensor.previousValues {
		tensor.exemptUpdateCounts[index] = max(1, previous.exemptUpdateCount) - 1
	}
	points := tensor.listCurvePoints()
	roundingError := curveRoundingCount * max(unchangedTolerance, tensor.DType.GetSpacing(1))
	// Small global values are multiples of one integer unit, and often equal.
	distinct := slices.CompactFunc(slices.Clone(points), func(left, right curvePoint) bool {
		return left.weightSample == right.weightSample
	})
	var curve []curvePoint
	score := 0
	for index := range len(distinct) - 2 {
		if areOnCurve(distinct[index:], roundingError) {
			// Two successive triples show that a weight no longer has data.
			if len(curve) > 0 && curve[len(curve)-1] == distinct[index] {
				tensor.exemptUpdateCounts[distinct[index].elementIndex] = 0
			}
			curve = append(curve, distinct[index+1])
			score += curveTripleScore
		} else {
			score = max(0, score-1)
		}
		isFound = isFound || score >= curveTripleScore*minCurveTripleCount
	}
	for _, point := range points {
		if isFound && point.isOffCurve(curve) {
			tensor.exemptUpdateCounts[point.elementIndex] = maxExemptUpdateCount
		}
	}
	return isFound
}

func compareGlobals(left, right curvePoint) int { return cmp.Compare(left.global, right.global) }

func (sample weightSample) getRatio() float64 { return sample.trained / sample.global }

// listCurvePoints returns the weights with a nonzero global value in ascending order.
func (tensor *tensorUpdate) listCurvePoints() (points []curvePoint) {
	differences, trainedValues := tensor.loadAllDifferences()
	for index, trained := range trainedValues {
		if global := trained - differences[index]; global != 0 {
			mirrored := weightSample{global: math.Abs(global), trained: trained * math.Copysign(1, global)}
			points = append(points, curvePoint{mirrored, index})
		}
	}
	slices.SortStableFunc(points, compareGlobals)
	return points
}

// isOffCurve reports whether the point's ratio is far from those of its two neighbors in curve on each side.
func (point curvePoint) isOffCurve(curve []curvePoint) bool {
	index, _ := slices.BinarySearchFunc(curve, point, compareGlobals)
	if index < 2 || index+2 > len(curve) || curve[index].global > maxCurveGapRatio*curve[index-1].global {
		return false
	}
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, neighbor := range curve[index-2 : index+2] {
		lowest, highest = min(lowest, neighbor.getRatio()), max(highest, neighbor.getRatio())
	}
	margin := max(minCurveDistance, highest-lowest)
	return point.getRatio() < lowest-margin || point.getRatio() > highest+margin
}

// areOnCurve reports whether the ratio of trained to global changes smoothly over the first three points. A
// straight line within the relative roundingError does not count, because equal steps or trained values give one too.
func areOnCurve(points []curvePoint, roundingError float64) bool {
	left, middle, right := points[0], points[1], points[2]
	leftWidth, rightWidth := middle.global-left.global, right.global-middle.global
	leftSlope := (middle.getRatio() - left.getRatio()) / leftWidth
	rightSlope := (right.getRatio() - middle.getRatio()) / rightWidth
	interpolated := (float64(left.trained*rightWidth) + float64(right.trained*leftWidth)) / (leftWidth + rightWidth)
	return math.Abs(leftSlope/rightSlope-1) < curveSlopeTolerance &&
		math.Abs(middle.trained-interpolated) > roundingError*math.Abs(middle.trained)
}
