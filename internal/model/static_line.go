package model

import "math"

// After a normalization layer, an absent code is a small constant input. Its weights then get tiny differences of both
// signs. A small unit would make their values as small (journal/bug-noise-missed-adaptive-decay.md).

const (
	minStaticLineLength = 8
	// maxStaticShare limits the differences of a static line, and their ratio to its values, relative to the tensor's.
	maxStaticShare = 1.0 / 8
	// The sum of a line's weights is at most maxWeightImbalance of their magnitudes, unlike statistics with an offset.
	maxWeightImbalance = 0.75
)

// markStaticLines sets isInactive in each row and column of weights that changes far less than its tensor.
func (buffer *blockBuffer) markStaticLines(rule *inactivityRule) {
	for _, layout := range buffer.listLineLayouts() {
		if layout.length < minStaticLineLength || layout.lineCount == 1 {
			continue
		}
		for lineIndex := range layout.lineCount {
			if !buffer.isLineStatic(rule, layout, lineIndex) {
				continue
			}
			for position := range layout.length {
				buffer.isInactive[layout.getIndex(lineIndex, position)] = true
			}
		}
	}
}

func (buffer *blockBuffer) isLineStatic(rule *inactivityRule, layout lineLayout, lineIndex int) bool {
	const squaredShare = maxStaticShare * maxStaticShare
	maxSquaredNorm := squaredShare * rule.meanSquaredDifference * float64(layout.length)
	var squaredNorm, squaredValueNorm, squaredGlobalNorm, sum, magnitude float64
	for position := range layout.length {
		index := layout.getIndex(lineIndex, position)
		squaredNorm += float64(buffer.differences[index] * buffer.differences[index])
		if squaredNorm > maxSquaredNorm {
			return false
		}
		value := buffer.trained[index]
		global := value - buffer.differences[index]
		squaredValueNorm += float64(value * value)
		squaredGlobalNorm += float64(global * global)
		sum += value
		magnitude += math.Abs(value)
	}
	// The ratio of the two means of the tensor is its squared change relative to its global values. A line that grows
	// with its tensor, as after a clipped first round, has the same ratio only to its own global values.
	squaredValueNorm = min(squaredValueNorm, squaredGlobalNorm)
	return squaredNorm*rule.meanSquaredWeight <= squaredShare*rule.meanSquaredDifference*squaredValueNorm &&
		math.Abs(sum) <= maxWeightImbalance*magnitude
}
