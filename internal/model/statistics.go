package model

import (
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model/safetensors"
)

// statisticSuffixes holds the name endings of BatchNorm's statistics in PyTorch and Keras.
var statisticSuffixes = []struct{ mean, variance string }{
	{"running_mean", "running_var"},
	{"moving_mean", "moving_variance"},
}

// Statistics identifies the running statistics of one normalization layer by their indexes in Manifest.Tensors.
// Both tensors are averaged, not tied, and of equal shape.
type Statistics struct {
	VarianceIndex int
	// MeanIndex is -1 if updates hold no mean for this variance.
	MeanIndex int
}

// ListStatistics returns each variance that updates hold, in manifest order. A tensor is a variance if it, or a tensor
// that is tied to it, has the name of one or RoundsTowardZero. No tensor occurs twice in the result.
func (manifest *Manifest) ListStatistics() []Statistics {
	indexes := manifest.indexByName()
	runLengths := manifest.listVectorRunLengths()
	// meanCandidates has an element for each name of a variance, which is -1 if that name leads to no mean.
	meanCandidates := make([][]int, len(manifest.Tensors))
	for index, spec := range manifest.Tensors {
		meanName, isNamed := findMeanName(spec.Name)
		if spec.Rule != Averaged || spec.IsComplex || !isNamed && !spec.RoundsTowardZero {
			continue
		}
		if !isNamed && (manifest.hasBatchNormShapes(index-1) || manifest.hasKerasBatchNormShapes(index-1, runLengths)) {
			meanName = manifest.Tensors[index-1].Name
		}
		candidate := -1
		if meanIndex, exists := indexes[meanName]; exists {
			candidate = indexes[manifest.Tensors[meanIndex].getSourceName()]
		}
		sourceIndex := indexes[spec.getSourceName()]
		meanCandidates[sourceIndex] = append(meanCandidates[sourceIndex], candidate)
	}
	var layers []Statistics
	isPaired := make([]bool, len(manifest.Tensors))
	for varianceIndex, candidates := range meanCandidates {
		if candidates == nil {
			continue
		}
		layer := Statistics{VarianceIndex: varianceIndex, MeanIndex: -1}
		for _, index := range candidates {
			if index >= 0 && meanCandidates[index] == nil && !isPaired[index] && manifest.Tensors[index].isEncoded() &&
				slices.Equal(manifest.Tensors[index].Shape, manifest.Tensors[varianceIndex].Shape) {
				layer.MeanIndex = index
				isPaired[index] = true
				break
			}
		}
		layers = append(layers, layer)
	}
	return layers
}

// tensorRole distinguishes the normalization statistics from all other tensors.
type tensorRole uint8

const (
	roleWeight tensorRole = iota
	roleMean
	roleVariance
)

// listRoles returns the role of each tensor, in manifest order.
func (manifest *Manifest) listRoles() []tensorRole {
	roles := make([]tensorRole, len(manifest.Tensors))
	for _, layer := range manifest.ListStatistics() {
		roles[layer.VarianceIndex] = roleVariance
		if layer.MeanIndex >= 0 {
			roles[layer.MeanIndex] = roleMean
		}
	}
	return roles
}

// findMeanName reports whether name is that of a variance, and returns the name that its mean would have.
func findMeanName(name string) (meanName string, isVariance bool) {
	for _, suffixes := range statisticSuffixes {
		if prefix, hasSuffix := strings.CutSuffix(name, suffixes.variance); hasSuffix {
			return prefix + suffixes.mean, true
		}
	}
	return "", false
}

// hasBatchNormShapes reports whether the tensors from meanIndex have the form of PyTorch's running_mean, running_var
// and num_batches_tracked in a positional model, whose names are only numbered.
func (manifest *Manifest) hasBatchNormShapes(meanIndex int) bool {
	if meanIndex < 0 || meanIndex+2 >= len(manifest.Tensors) {
		return false
	}
	tensors := manifest.Tensors[meanIndex:]
	mean, variance, counter := tensors[0], tensors[1], tensors[2]
	return counter.DType == safetensors.I64 && counter.CountElements() == 1 &&
		mean.DType.IsFloat() && variance.DType.IsFloat() &&
		len(mean.Shape) == 1 && slices.Equal(mean.Shape, variance.Shape) &&
		digitRun.ReplaceAllString(mean.Name, "") == digitRun.ReplaceAllString(counter.Name, "")
}

// listVectorRunLengths returns, for each index, the number of consecutive float vectors of one shape that start there.
func (manifest *Manifest) listVectorRunLengths() []int {
	lengths := make([]int, len(manifest.Tensors))
	for index, spec := range slices.Backward(manifest.Tensors) {
		if !spec.DType.IsFloat() || len(spec.Shape) != 1 {
			continue
		}
		lengths[index] = 1
		if next := index + 1; next < len(lengths) && slices.Equal(spec.Shape, manifest.Tensors[next].Shape) {
			lengths[index] += lengths[next]
		}
	}
	return lengths
}

// hasKerasBatchNormShapes reports whether meanIndex is the third of four vectors of a positional model, as in Keras's
// gamma, beta, moving_mean and moving_variance. Only whole such layers may follow, unlike the beta of a LayerNorm.
func (manifest *Manifest) hasKerasBatchNormShapes(meanIndex int, runLengths []int) bool {
	const layerTensorCount = 4
	if meanIndex < 2 || runLengths[meanIndex-2] == 0 || runLengths[meanIndex-2]%layerTensorCount != 0 {
		return false
	}
	meanStem := digitRun.ReplaceAllString(manifest.Tensors[meanIndex].Name, "")
	return !slices.ContainsFunc(manifest.Tensors[meanIndex-2:][:layerTensorCount], func(spec TensorSpec) bool {
		return digitRun.ReplaceAllString(spec.Name, "") != meanStem
	})
}

// isUnnamedBatchNorm adds a check of the initial values to that of the shapes. A bias of the same shape starts at zero
// or has both signs, and would stop learning if it were kept positive like a variance.
func (manifest *Manifest) isUnnamedBatchNorm(meanIndex int, tensors [][]byte, runLengths []int) bool {
	// The negative values may add up to maxShare of the positive ones.
	isPositive := func(index int, maxShare float64) bool {
		values := make([]float64, manifest.Tensors[index].CountElements())
		manifest.Tensors[index].DType.DecodeFloats(values, tensors[index])
		var positiveSum, negativeSum float64
		for _, value := range values {
			positiveSum += max(0, value)
			negativeSum += max(0, -value)
		}
		return positiveSum > 0 && negativeSum <= maxShare*positiveSum
	}
	// A trained gamma can have a few negative values.
	isKerasLayer := manifest.hasKerasBatchNormShapes(meanIndex, runLengths) && isPositive(meanIndex-2, 0.5) &&
		!isPositive(meanIndex-1, 0)
	return (isKerasLayer || manifest.hasBatchNormShapes(meanIndex)) && isPositive(meanIndex+1, 0)
}
