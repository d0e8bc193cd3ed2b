package round

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/model"
)

// A tensor is intermittent if f+1 hospitals leave it unchanged. Its next step may come from too few hospitals for a
// repetition, and may have any size, so it needs its digits in advance (journal/bug-tiny-steps-of-few-hospitals.md).
const (
	// A step of such a tensor that is minIntermittentLevelExcess below its level shows that the model needs them.
	minIntermittentLevelExcess = 4
	// Without f+1 such reports or a level, the marked tensors have at most 1/intermittentElementDivisor of the
	// parameters, or minIntermittentElementLimit. That bounds the bytes that f hospitals can add.
	intermittentElementDivisor, minIntermittentElementLimit = 64, 1 << 20
)

type intermittentTensor struct {
	index, elementCount int
	isChanged           bool
}

// markIntermittentTensors returns next.Formats with model.FormatIntermittent for further tensors.
func markIntermittentTensors(
	manifest *model.Manifest, next AdaptiveEncoding, reports []HospitalReport, threshold int,
) model.TensorFormats {
	maxLevel := slices.Max(append(model.NormLevels{0}, next.Levels...))
	isMarked := make([]bool, len(manifest.Tensors))
	smallStepReports := map[int]bool{}
	remainingCount := max(minIntermittentElementLimit, manifest.CountParameters()/intermittentElementDivisor)
	var candidates []intermittentTensor
	manifest.BuildTensorFormats(func(index int) model.TensorFormat { // It visits the tensors that updates hold.
		levels, elementCount := selectTensor(reports, index).levels, manifest.Tensors[index].CountElements()
		changedCount := len(listPresentLevels(levels))
		isIntermittent := len(levels)-changedCount >= threshold
		for position, level := range levels {
			if isIntermittent && level != 0 &&
				level+minIntermittentLevelExcess <= cmp.Or(next.Levels.GetLevel(index), maxLevel) {
				smallStepReports[position] = true
			}
		}
		if next.Formats.GetFormat(index)&model.FormatIntermittent != 0 {
			remainingCount -= elementCount
		} else if isIntermittent {
			candidates = append(candidates, intermittentTensor{index, elementCount, changedCount > 0})
		}
		return 0
	})
	if len(smallStepReports) == 0 {
		return next.Formats
	}
	getRank := func(tensor intermittentTensor) int {
		if tensor.isChanged {
			return tensor.elementCount
		}
		return model.MaxParameterCount + tensor.elementCount
	}
	slices.SortStableFunc(candidates, func(left, right intermittentTensor) int {
		return cmp.Compare(getRank(left), getRank(right))
	})
	for _, tensor := range candidates {
		isConfirmed := len(smallStepReports) >= threshold && next.Levels.GetLevel(tensor.index) != 0
		if isConfirmed || tensor.elementCount <= remainingCount {
			isMarked[tensor.index] = true
			remainingCount -= tensor.elementCount
		}
	}
	return manifest.BuildTensorFormats(func(index int) model.TensorFormat {
		if isMarked[index] {
			return next.Formats.GetFormat(index) | model.FormatIntermittent
		}
		return next.Formats.GetFormat(index)
	})
}
