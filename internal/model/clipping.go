package model

import (
	"math"
	"slices"
)

// Clipping states how far an update was scaled down. A factor of 1 leaves a tensor's differences unchanged.
type Clipping struct {
	// Norm is the L2 norm of the differences before clipping, apart from normalization statistics.
	Norm float64 `json:"norm"`
	// Factor is the smallest factor of those tensors, and StatisticsFactor that of the others.
	Factor           float64 `json:"factor"`
	StatisticsFactor float64 `json:"statistics_factor"`
	// TensorFactors has each factor below 1, by the tensor's name.
	TensorFactors map[string]float64 `json:"tensor_factors,omitempty"`
	// UnresolvedTensors names the tensors whose measured error can make the round inexact.
	UnresolvedTensors []string `json:"unresolved_tensors,omitempty"`
	// IsUntallied marks UnresolvedTensors in a benchmark's model, whose update has no tallies to state them.
	IsUntallied bool `json:"-"`
	// Levels has the norm of each tensor's differences before clipping.
	Levels NormLevels `json:"-"`
	// Formats has what each tensor needs for the next round.
	Formats TensorFormats `json:"-"`
}

// IsClipped reports whether any difference was scaled down.
func (clipping Clipping) IsClipped() bool { return len(clipping.TensorFactors) > 0 }

// clipTensors sets the factor of each tensor, so that the update is within the limits. Only the tensors that use the
// most of their limits are scaled down, so one tensor with large differences costs the others nothing. Under a fixed
// limit, all weights count as one tensor and keep their direction, and so do all statistics.
func (update *update) clipTensors() {
	getGroupIndex := func(tensorIndex int) int {
		switch {
		case update.encoding.NormLimit == 0:
			return tensorIndex
		case update.tensors[tensorIndex].role != roleWeight:
			return 1
		}
		return 0
	}
	squaredNorms := make([]float64, len(update.tensors)+1)
	for index, tensor := range update.tensors {
		if tensor.isEncoded() { // Any other tensor may have the limit 0.
			squaredNorms[getGroupIndex(index)] += tensor.squaredNorm / (tensor.limit * tensor.limit)
		}
	}
	threshold := findClippingThreshold(squaredNorms, 1)
	for index := range update.tensors {
		update.tensors[index].factor = 1
		if squaredNorm := squaredNorms[getGroupIndex(index)]; squaredNorm > threshold {
			update.tensors[index].factor = math.Sqrt(threshold / squaredNorm)
		}
		update.tensors[index].clipCoordinates(float64(update.budgets.coordinateScale) / float64(update.budgets.scale))
	}
	update.clipBlocks()
}

// clipCoordinates lowers the factor until no difference exceeds maxShare of its limit. Only a scale above 2³⁰ can need
// that, for a tensor whose update is in very few of its elements.
func (tensor *tensorUpdate) clipCoordinates(maxShare float64) {
	maxDifference := maxShare * tensor.limit
	if tensor.factor*math.Sqrt(tensor.squaredNorm) <= maxDifference {
		return
	}
	largest := 0.0
	tensor.forEachTile(0, tensor.CountElements(), func(_ int, differences, _ []float64) {
		largest = max(largest, slices.Max(differences), -slices.Min(differences))
	})
	tensor.factor = min(tensor.factor, maxDifference/largest)
}

// findClippingThreshold returns the largest threshold at which the sum of min(value, threshold) is at most maxSum.
func findClippingThreshold(values []float64, maxSum float64) float64 {
	for index, value := range slices.Sorted(slices.Values(values)) {
		if threshold := maxSum / float64(len(values)-index); value > threshold {
			return threshold
		}
		maxSum -= value
	}
	return math.Inf(1)
}

// describeClipping summarizes the tensors' norms and factors.
func (update *update) describeClipping(formats TensorFormats) Clipping {
	clipping := Clipping{Factor: 1, StatisticsFactor: 1, TensorFactors: map[string]float64{}, Formats: formats}
	squaredNorm := 0.0
	for _, tensor := range update.tensors {
		if tensor.isInexact() {
			clipping.UnresolvedTensors = append(clipping.UnresolvedTensors, tensor.Name)
		}
		switch {
		case tensor.squaredNorm == 0:
			continue
		case tensor.role != roleWeight:
			clipping.StatisticsFactor = min(clipping.StatisticsFactor, tensor.factor)
		default:
			clipping.Factor = min(clipping.Factor, tensor.factor)
			squaredNorm += tensor.squaredNorm
		}
		if tensor.factor < 1 {
			clipping.TensorFactors[tensor.Name] = tensor.factor
		}
	}
	clipping.IsUntallied = len(clipping.UnresolvedTensors) > 0 &&
		update.manifest.countErrorTallies(update.encoding) == 0
	clipping.Norm = math.Sqrt(squaredNorm)
	clipping.Levels = update.manifest.BuildNormLevels(func(tensorIndex int) NormLevel {
		return ComputeNormLevel(update.tensors[tensorIndex].computeLevelNorm())
	})
	return clipping
}
