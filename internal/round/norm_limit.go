package round

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
)

// The most levels, which are powers of two, by which a limit moves at once. Poisoning within the limit raises honest
// norms, and thereby the attacker's budget, so an applied round at most doubles it. It at most halves too, or one round
// with tiny differences would cost the next several repetitions.
const (
	maxAppliedLevelChange    = 1
	maxRepeatedLevelIncrease = 4
)

// HospitalReport summarizes the credited updates of one hospital, weighted as in the round's mean.
type HospitalReport struct {
	// Levels is the median of each tensor's norm. It is empty if the hospital has not reported.
	Levels model.NormLevels

	weight, clippedWeight uint64
}

// AddUpdate counts a credited update with its weight.
func (report *HospitalReport) AddUpdate(weight uint64, isClipped bool) {
	report.weight += weight
	if isClipped {
		report.clippedWeight += weight
	}
}

func (report *HospitalReport) isClipped() bool {
	return 2*report.clippedWeight >= max(1, report.weight)
}

// GetEncoding returns the encoding of the round's updates. The roster must be sealed.
func (state *State) GetEncoding() model.Encoding {
	encoding := state.Study.Settings.GetEncoding(state.StudyState.NormLevels, len(state.Roster.Members))
	encoding.ScaleLimit = state.Roster.ScaleLimit
	encoding.ClipScale = state.Roster.ClipScale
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

// computeNextNormLevels returns Snapshot.NormLevels for the round that follows, unless the model is replaced.
func (state *State) computeNextNormLevels() model.NormLevels {
	switch {
	case !state.Study.Settings.HasAdaptiveLimits():
		return nil
	case state.Result.IsModelApplied || state.Result.IsRepeated:
		return state.nextNormLevels
	}
	return state.StudyState.NormLevels
}

// decideNormLevels sets state.nextNormLevels at the close of the uploads. It reports whether the round is repeated.
func (state *State) decideNormLevels() (isRepeated bool) {
	if state.Study.Settings.HasAdaptiveLimits() {
		state.nextNormLevels, isRepeated = DecideNormLevels(&state.Study.Manifest, state.StudyState.NormLevels,
			state.listHospitalReports(), state.Membership.GetCollusionLimit()+1)
	}
	return isRepeated
}

// listHospitalReports returns the report of each hospital. Only its own gateways can state its levels, and the last
// statement of each counts with the weight of the workstations that it got credited.
func (state *State) listHospitalReports() []HospitalReport {
	reports := make([]HospitalReport, len(state.Membership.Hospitals))
	gatewayReports := map[identity.GatewayIndex]model.NormReport{}
	for _, batch := range state.Batches {
		manifest := &batch.Certificate.Manifest
		gateway := manifest.Commitment.Gateway
		for index, member := range manifest.Commitment.Members {
			position := state.Roster.positions[member.Workstation]
			hospital := state.Roster.Members[position].Hospital
			weight := state.Roster.GetMemberWeight(position).SampleCount
			reports[hospital].AddUpdate(weight, manifest.ClippedMembers.IsSet(index))
			if hospital == gateway.GetHospital() && len(manifest.NormLevels) > 0 {
				weight += gatewayReports[gateway].SampleCount
				gatewayReports[gateway] = model.NormReport{Levels: manifest.NormLevels, SampleCount: weight}
			}
		}
	}
	normReports := make([][]model.NormReport, len(reports))
	for gateway, report := range gatewayReports { // The median does not depend on the order.
		normReports[gateway.GetHospital()] = append(normReports[gateway.GetHospital()], report)
	}
	for hospital := range reports {
		reports[hospital].Levels = state.Study.Manifest.ComputeMedianLevels(normReports[hospital])
	}
	return reports
}

// DecideNormLevels returns the levels that follow current, given the hospitals' reports and threshold = f+1. With
// isRepeated, current was too small and the round must release nothing.
//
// A repetition needs half of the weight to be clipped in all but f of the reporting hospitals, and in at least two
// honest ones. It must also give some tensor its first level or raise one beyond its headroom, and it lowers none. No
// level exceeds the honest reports, so repetitions end, and clipping that higher levels would not remove causes none.
func DecideNormLevels(
	manifest *model.Manifest, current model.NormLevels, reports []HospitalReport, threshold int,
) (next model.NormLevels, isRepeated bool) {
	var reportCount, clippedCount int
	for _, report := range reports {
		if len(report.Levels) > 0 {
			reportCount++
			if report.isClipped() {
				clippedCount++
			}
		}
	}
	if clippedCount > threshold && reportCount-clippedCount < threshold {
		rule := levelRule{threshold: threshold, maxIncrease: maxRepeatedLevelIncrease}
		raised := rule.adaptLevels(manifest, current, reports)
		if raised.ExceedsHeadroom(current) {
			return raised, true
		}
	}
	rule := levelRule{threshold: threshold, maxIncrease: maxAppliedLevelChange, maxDecrease: maxAppliedLevelChange}
	return rule.adaptLevels(manifest, current, reports), false
}

// levelRule moves a tensor's level toward the threshold-th largest report. An honest hospital has reported at least
// that much. A level falls at most to the threshold-th smallest, so f hospitals cannot move it out of the honest range.
type levelRule struct {
	threshold                int
	maxIncrease, maxDecrease int
}

func (rule levelRule) adaptLevels(
	manifest *model.Manifest, current model.NormLevels, reports []HospitalReport,
) model.NormLevels {
	reported := make([]model.NormLevel, len(reports))
	return manifest.BuildNormLevels(func(tensorIndex int) model.NormLevel {
		for index, report := range reports {
			reported[index] = report.Levels.GetLevel(tensorIndex)
		}
		return rule.adaptLevel(current.GetLevel(tensorIndex), reported)
	})
}

func (rule levelRule) adaptLevel(current model.NormLevel, reported []model.NormLevel) model.NormLevel {
	levels := slices.DeleteFunc(slices.Clone(reported), func(level model.NormLevel) bool { return level == 0 })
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
