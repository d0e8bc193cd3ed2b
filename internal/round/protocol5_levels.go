package round

import "tavora.example/fedledger/internal/model"

// protocol5RepeatedLevelIncrease is the most by which a repetition of protocol 5 raised a level.
const protocol5RepeatedLevelIncrease = 4

// decideProtocol5Levels is DecideNormLevels for protocol 5, which repeated a round only for clipping.
func decideProtocol5Levels(
	manifest *model.Manifest, current model.NormLevels, reports []HospitalReport, threshold int,
) (next model.NormLevels, isRepeated bool) {
	adaptLevels := func(rule levelRule) model.NormLevels {
		return manifest.BuildNormLevels(func(tensorIndex int) model.NormLevel {
			return rule.adaptLevel(current.GetLevel(tensorIndex), selectTensor(reports, tensorIndex).levels)
		})
	}
	if areMostClipped(reports, threshold) {
		raised := adaptLevels(levelRule{threshold: threshold, maxIncrease: protocol5RepeatedLevelIncrease})
		if raised.ExceedsHeadroom(current) {
			return raised, true
		}
	}
	return adaptLevels(levelRule{threshold, maxAppliedLevelChange, maxAppliedLevelChange}), false
}
