package round

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
)

const maxRetainedLevelBytes = 2048

// HospitalReport summarizes the credited updates of one hospital, weighted as in the round's mean.
type HospitalReport struct {
	// Levels is the median of each tensor's norm. It is empty if the hospital has not reported.
	Levels model.NormLevels
	// Formats is the median of each tensor's format.
	Formats model.TensorFormats

	weight, clippedWeight uint64
}

// AddUpdate counts a credited update with its weight.
func (report *HospitalReport) AddUpdate(weight uint64, isClipped bool) {
	report.weight += weight
	if isClipped {
		report.clippedWeight += weight
	}
}

// SetMedians summarizes normReports, which are of the hospital's workstations or gateways.
func (report *HospitalReport) SetMedians(manifest *model.Manifest, normReports []model.NormReport) {
	report.Levels = manifest.ComputeMedianLevels(normReports)
	report.Formats = manifest.ComputeMedianFormats(normReports)
}

func (report *HospitalReport) isClipped() bool {
	return 2*report.clippedWeight >= max(1, report.weight)
}

// getOpenEncoding returns the encoding of the round for a roster of memberCount.
func (context *Context) getOpenEncoding(memberCount int) model.Encoding {
	study := context.StudyState
	encoding := context.Study.Settings.GetRoundEncoding(study.NormLevels, study.TensorFormats, memberCount)
	encoding.HasErrorTallies = encoding.HasErrorTallies && !context.Snapshot.IsBeforeProtocol6()
	return encoding
}

// GetEncoding returns the encoding of the round's updates. The roster must be sealed.
func (state *State) GetEncoding() model.Encoding {
	encoding := state.getOpenEncoding(len(state.Roster.Members))
	encoding.ScaleLimit = state.Roster.ScaleLimit
	encoding.ClipScale = state.Roster.ClipScale
	if state.Snapshot.IsBeforeProtocol5() {
		encoding.LegacyMetricNoise = &model.LegacyMetricNoise{
			Ratio: state.Study.Settings.GetLegacyNoiseRatio(), HasExactCoverage: state.Snapshot.IsProtocol3(),
		}
	}
	encoding.Round = state.Domain.Round
	if !state.Snapshot.IsBeforeProtocol6() {
		encoding.AppliedRound = state.getCurrentModel().AppliedRoundCount + 1
	}
	return encoding
}

// getAggregateBytes returns the size of the round's aggregate, or 0 if getMaxArtifactBytes covers it.
func (context *Context) getAggregateBytes() int {
	if context.Snapshot.IsBeforeProtocol6() {
		return 0
	}
	return field.ElementSize * context.Study.Manifest.GetEncodedLength(context.getOpenEncoding(0))
}

// GetNormLimit returns the largest limit of any tensor, or 0 while the limits follow the model's values.
func (context *Context) GetNormLimit() float64 {
	manifest, encoding := &context.Study.Manifest, context.getOpenEncoding(0)
	switch {
	case context.Snapshot.IsBeforeProtocol5():
		return manifest.GetLegacyMaxNormLimit(encoding)
	case context.Snapshot.IsBeforeProtocol6():
		return manifest.GetProtocol5MaxNormLimit(encoding)
	}
	return manifest.GetMaxNormLimit(encoding)
}

func (study *StudyState) getAdaptiveEncoding() AdaptiveEncoding {
	return AdaptiveEncoding{study.NormLevels, study.TensorFormats, study.RepetitionCount}
}

func (study *StudyState) setAdaptiveEncoding(encoding AdaptiveEncoding) {
	study.NormLevels = encoding.Levels
	study.TensorFormats = encoding.Formats
	study.RepetitionCount = encoding.RepetitionCount
}

// computeNextEncoding returns that of the round that follows, unless the model is replaced.
func (state *State) computeNextEncoding() AdaptiveEncoding {
	next := state.StudyState.getAdaptiveEncoding()
	switch {
	case !state.Study.Settings.HasAdaptiveLimits():
		return AdaptiveEncoding{}
	case state.Result.IsModelApplied || state.Result.IsRepeated:
		return state.nextEncoding
	case state.Result.Outcome == auditlog.OutcomePublished:
		next.RepetitionCount = 0
	}
	return next
}

// computeRetainedLevels returns the levels that a rollback to the round's model restores. Each retained model is in
// each snapshot, so longer ones are left to the reports after the rollback.
func (state *State) computeRetainedLevels() model.NormLevels {
	levels := state.computeNextEncoding().Levels
	if data, _ := levels.MarshalBinary(); len(data) > maxRetainedLevelBytes {
		return nil
	}
	return levels
}

// decideNormLevels sets state.nextEncoding at the close of the uploads. It reports whether the round is repeated.
func (state *State) decideNormLevels() (isRepeated bool) {
	if !state.Study.Settings.HasAdaptiveLimits() {
		return false
	}
	manifest, current := &state.Study.Manifest, state.StudyState.getAdaptiveEncoding()
	threshold := state.Membership.GetCollusionLimit() + 1
	if state.Snapshot.IsBeforeProtocol6() {
		manifest = manifest.MergeSharedLevels()
		state.nextEncoding.Levels, isRepeated = decideProtocol5Levels(manifest, current.Levels,
			state.listHospitalReports(manifest), threshold)
		return isRepeated
	}
	state.nextEncoding, isRepeated = DecideNormLevels(manifest, current, state.listHospitalReports(manifest), threshold)
	return isRepeated
}

// listHospitalReports returns the report of each hospital. Only its own gateways can state its levels, and the last
// statement of each counts with the weight of the workstations that it got credited.
func (state *State) listHospitalReports(tensors *model.Manifest) []HospitalReport {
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
				gatewayReports[gateway] = model.NormReport{
					Levels: manifest.NormLevels, Formats: manifest.TensorFormats, SampleCount: weight,
				}
			}
		}
	}
	normReports := make([][]model.NormReport, len(reports))
	for gateway, report := range gatewayReports { // The median does not depend on the order.
		normReports[gateway.GetHospital()] = append(normReports[gateway.GetHospital()], report)
	}
	for hospital := range reports {
		reports[hospital].SetMedians(tensors, normReports[hospital])
	}
	return reports
}
