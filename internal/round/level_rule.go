package round

import (
	"slices"

	"tavora.example/fedledger/internal/model"
)

const (
	// maxAppliedLevelChange is the most levels, which are powers of two, by which an applied round moves a limit.
	// Poisoning within the limit raises honest norms, and thereby the attacker's budget. A faster fall would let one
	// round with tiny differences cost the next a repetition.
	maxAppliedLevelChange = 1
	// minRepeatedLevelDecrease is the least fall of a level that is worth a repetition.
	minRepeatedLevelDecrease = 3
	// maxOutlierLevelExcess is how far above the (f+1)-th largest report such a fall stops for a larger one. Sites
	// that have nearly converged would otherwise have the update of another clipped, which the current level fits.
	maxOutlierLevelExcess = 6
	// MaxRepetitionCount limits the repetitions between two published rounds of a study. Equal reports need at most
	// three, so it only ends a series whose reports keep changing.
	MaxRepetitionCount = 8
)

// AdaptiveEncoding is the part of a study's encoding that follows the hospitals' reports.
type AdaptiveEncoding struct {
	Levels  model.NormLevels
	Formats model.TensorFormats
	// RepetitionCount counts the repeated rounds since the last published one.
	RepetitionCount int
}

// DecideNormLevels returns the encoding that follows current, given the hospitals' reports and threshold = f+1. With
// isRepeated, current does not fit the updates and the round must release nothing.
//
// A repetition needs most hospitals to be clipped, or threshold of them to report one tensor as inexact. It must also
// change the encoding in a way that helps, and it moves each value at once, and only toward the honest range
// (journal/measured-error.md).
func DecideNormLevels(
	manifest *model.Manifest, current AdaptiveEncoding, reports []HospitalReport, threshold int,
) (next AdaptiveEncoding, isRepeated bool) {
	tensors := listTensorReports(manifest, reports, threshold)
	adapt := func(rule levelRule) AdaptiveEncoding {
		return AdaptiveEncoding{
			Levels: manifest.BuildNormLevels(func(index int) model.NormLevel {
				return rule.adaptLevel(current.Levels.GetLevel(index), tensors[index].levels)
			}),
			Formats: manifest.BuildTensorFormats(func(index int) model.TensorFormat {
				return rule.adaptFormat(current.Formats.GetFormat(index), tensors[index].formats)
			}),
		}
	}
	if current.RepetitionCount < MaxRepetitionCount {
		const anyChange = int(model.MaxNormLevel)
		next = adapt(levelRule{threshold: threshold, maxIncrease: anyChange})
		reported := adapt(levelRule{threshold, anyChange, anyChange})
		for index, level := range reported.Levels {
			if previous := current.Levels.GetLevel(index); level < previous {
				largest := max(level, slices.Max(tensors[index].levels))
				reported.Levels[index] = min(previous, largest, level+maxOutlierLevelExcess)
			}
		}
		reported.Formats = markIntermittentTensors(manifest, reported, reports, threshold)
		for index, tensor := range tensors {
			if tensor.countFlag(model.FormatInexact) >= threshold && reported.isFinerThan(current, index) {
				next.Levels = reported.Levels
				isRepeated = true
			}
		}
		if isRepeated || areMostClipped(reports, threshold) && next.Levels.ExceedsHeadroom(current.Levels) {
			next.Formats = markIntermittentTensors(manifest, next, reports, threshold)
			next.RepetitionCount = current.RepetitionCount + 1
			return next, true
		}
	}
	next = adapt(levelRule{threshold, maxAppliedLevelChange, maxAppliedLevelChange})
	next.Formats = markIntermittentTensors(manifest, next, reports, threshold)
	return next, false
}

// isFinerThan reports whether encoding can resolve a tensor that previous has not.
func (encoding AdaptiveEncoding) isFinerThan(previous AdaptiveEncoding, tensorIndex int) bool {
	level, previousLevel := encoding.Levels.GetLevel(tensorIndex), previous.Levels.GetLevel(tensorIndex)
	format, previousFormat := encoding.Formats.GetFormat(tensorIndex), previous.Formats.GetFormat(tensorIndex)
	return level != 0 && (previousLevel == 0 || level+minRepeatedLevelDecrease <= previousLevel) ||
		format.GetDigitCount() > previousFormat.GetDigitCount() ||
		format&^previousFormat&^model.MaxRequestedDigitCount != 0
}

// areMostClipped requires half of the weight to be clipped in all but f of the reporting hospitals, and in at least two
// honest ones.
func areMostClipped(reports []HospitalReport, threshold int) bool {
	var reportCount, clippedCount int
	for _, report := range reports {
		if len(report.Levels) > 0 {
			reportCount++
			if report.isClipped() {
				clippedCount++
			}
		}
	}
	return clippedCount > threshold && reportCount-clippedCount < threshold
}

// tensorReports has the level and the format of one tensor from each hospital that has reported.
type tensorReports struct {
	levels  []model.NormLevel
	formats []model.TensorFormat
}

func selectTensor(reports []HospitalReport, tensorIndex int) (tensor tensorReports) {
	for _, report := range reports {
		if len(report.Levels) > 0 {
			tensor.levels = append(tensor.levels, report.Levels.GetLevel(tensorIndex))
			tensor.formats = append(tensor.formats, report.Formats.GetFormat(tensorIndex))
		}
	}
	return tensor
}

func (tensor tensorReports) countFlag(flag model.TensorFormat) (count int) {
	for _, format := range tensor.formats {
		if format&flag != 0 {
			count++
		}
	}
	return count
}

// listTensorReports returns the reports on each tensor. A tensor that fewer than threshold hospitals have changed, such
// as one site's own head, could be a frozen one that faulty hospitals claim. So all those tensors share the reports
// that are each hospital's largest among them, and get a level only if an honest hospital trains one by as much.
func listTensorReports(manifest *model.Manifest, reports []HospitalReport, threshold int) []tensorReports {
	tensors := make([]tensorReports, len(manifest.Tensors))
	shared := selectTensor(reports, 0)
	clear(shared.levels)
	clear(shared.formats)
	for index := range tensors {
		tensor := selectTensor(reports, index)
		tensors[index] = tensor
		if count := len(listPresentLevels(tensor.levels)); count == 0 || count >= threshold {
			continue
		}
		tensors[index] = shared
		for position, level := range tensor.levels {
			if level != 0 {
				shared.levels[position] = max(shared.levels[position], level)
				shared.formats[position] = shared.formats[position].Combine(tensor.formats[position])
			}
		}
	}
	return tensors
}

func listPresentLevels(levels []model.NormLevel) []model.NormLevel {
	return slices.DeleteFunc(slices.Clone(levels), func(level model.NormLevel) bool { return level == 0 })
}

// levelRule moves a tensor's level toward the threshold-th largest report. An honest hospital has reported at least
// that much. A level falls at most to the threshold-th smallest, so f hospitals cannot move it out of the honest range.
type levelRule struct {
	threshold                int
	maxIncrease, maxDecrease int
}

func (rule levelRule) adaptLevel(current model.NormLevel, reported []model.NormLevel) model.NormLevel {
	levels := listPresentLevels(reported)
	if len(levels) < rule.threshold {
		return current
	}
	slices.Sort(levels)
	low, high := levels[rule.threshold-1], levels[len(levels)-rule.threshold]
	minLevel := model.NormLevel(max(1, int(current)-rule.maxDecrease))
	maxLevel := current + model.NormLevel(rule.maxIncrease)
	if current == 0 {
		// The first reports on a tensor move it by any factor, from the norm 1.
		current = model.UnitNormLevel
		minLevel = 1
		maxLevel = model.MaxNormLevel
	}
	if high > current {
		return min(high, maxLevel)
	}
	return max(min(max(low, high), current), minLevel)
}

// adaptFormat raises the number of digits as a level, but at once. It halves a number that is over twice the reports,
// if levels may fall. A tensor keeps its flags until the model is replaced.
func (rule levelRule) adaptFormat(current model.TensorFormat, reported []model.TensorFormat) model.TensorFormat {
	if len(reported) < rule.threshold {
		return current
	}
	counts := make([]int, len(reported))
	for index, format := range reported {
		counts[index] = format.GetDigitCount()
	}
	slices.Sort(counts)
	low, high := counts[rule.threshold-1], counts[len(counts)-rule.threshold]
	count := max(high, current.GetDigitCount())
	if rule.maxDecrease > 0 && 2*max(low, high) < count {
		count /= 2
	}
	if (tensorReports{formats: reported}).countFlag(model.FormatSigned) >= rule.threshold {
		current |= model.FormatSigned
	}
	return current&^model.MaxRequestedDigitCount | model.TensorFormat(count)
}
