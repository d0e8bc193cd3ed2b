package round

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// GetEncoding returns the encoding of the round's updates. The roster must be sealed.
func (state *State) GetEncoding() model.Encoding {
	encoding := state.Study.Settings.GetEncoding(state.StudyState.NormLevels, len(state.Roster.Members))
	encoding.ScaleLimit = state.Roster.ScaleLimit
	if state.Snapshot.IsBeforeProtocol5() {
		encoding.LegacyMetricNoise = &model.LegacyMetricNoise{
			Ratio: state.Study.Settings.GetLegacyNoiseRatio(), HasExactCoverage: state.Snapshot.IsProtocol3(),
		}
	}
	encoding.Round = state.Domain.Round
	return encoding
}

// GetNormLimit returns the largest limit of any tensor, or 0 while the limits follow the model's values.
func (context *Context) GetNormLimit() float64 {
	study := context.Study
	encoding := study.Settings.GetEncoding(context.StudyState.NormLevels, 0)
	if context.Snapshot.IsBeforeProtocol5() {
		return study.Manifest.GetLegacyMaxNormLimit(encoding)
	}
	return study.Manifest.GetMaxNormLimit(encoding)
}

// recordNormLevels keeps the levels in the first dropout notice of each author.
func (state *State) recordNormLevels(payload *protocol.Payload) {
	if _, isRecorded := state.normLevels[payload.Author]; !isRecorded {
		state.normLevels[payload.Author] = decodeValidated[protocol.Notice](payload).NormLevels
	}
}

// computeNextNormLevels returns Snapshot.NormLevels for the round that follows, unless the model is replaced.
func (state *State) computeNextNormLevels() model.NormLevels {
	current := state.StudyState.NormLevels
	switch {
	case state.Study.Settings.NormLimit != 0:
		return nil
	case !state.Result.IsModelApplied:
		return current
	}
	reports := slices.Collect(maps.Values(state.normLevels))
	return AdaptNormLevels(&state.Study.Manifest, current, reports, state.Committee.GetThreshold())
}

// AdaptNormLevels returns the levels that follow current, given the hospitals' reports and threshold = f+1.
func AdaptNormLevels(
	manifest *model.Manifest, current model.NormLevels, reports []model.NormLevels, threshold int,
) model.NormLevels {
	reported := make([]model.NormLevel, len(reports))
	return manifest.BuildNormLevels(func(tensorIndex int) model.NormLevel {
		for index, levels := range reports {
			reported[index] = levels.GetLevel(tensorIndex)
		}
		return adaptNormLevel(current.GetLevel(tensorIndex), reported, threshold)
	})
}

// adaptNormLevel is AdaptNormLevels for one tensor.
//
// It rises to the threshold-th largest report, or falls to the threshold-th smallest. An honest hospital has reported
// at least that much, or that little, so f hospitals cannot move the limit away from the honest range.
func adaptNormLevel(current model.NormLevel, reported []model.NormLevel, threshold int) model.NormLevel {
	levels := slices.DeleteFunc(slices.Clone(reported), func(level model.NormLevel) bool { return level == 0 })
	if len(levels) < threshold {
		return current
	}
	slices.Sort(levels)
	low, high := levels[threshold-1], levels[len(levels)-threshold]
	// Poisoning within the limit raises honest norms, and thereby the attacker's budget, so the limit at most doubles.
	// It at most halves too, or one round with tiny differences would clip the tensor for many. The first reports on a
	// tensor are exempt, and select the honest level that is nearest to the norm 1.
	minLevel := current - 1
	maxLevel := current + 1
	if current == 0 {
		current = model.UnitNormLevel
		minLevel = 1
		maxLevel = model.MaxNormLevel
	}
	switch {
	case high > current && low >= current:
		return min(high, maxLevel)
	case low < current && high <= current:
		return max(low, minLevel)
	}
	return current
}
