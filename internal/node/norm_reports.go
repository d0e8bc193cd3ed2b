package node

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
)

// maxNormReportAge is the number of rounds for which a hospital repeats its level. Without that bound, f+1 hospitals
// that have stopped training would hold the limit for ever.
const maxNormReportAge = 16

// normReports holds the levels that this hospital's workstations reported in the latest round that had any.
type normReports struct {
	round         uint64
	manifest      *model.Manifest
	byWorkstation map[uint32]model.NormReport
}

// addLevels ignores other hospitals' workstations, or those of a faulty hospital could outweigh the own ones.
func (reports *normReports) addLevels(
	state *round.State, self identity.HospitalIndex, workstation uint32, levels model.NormLevels,
) {
	isOwn := state.Directory.GetEligibleHospital(workstation) == int(self)
	if len(levels) == 0 || levels.Validate() != nil || !isOwn {
		return
	}
	if reports.round != state.Domain.Round {
		*reports = normReports{state.Domain.Round, &state.Study.Manifest, map[uint32]model.NormReport{}}
	}
	// A workstation may have received the roster before this validator, which then cannot know its weight.
	report := model.NormReport{Levels: levels, SampleCount: 1}
	if state.Roster != nil {
		if position, isFound := state.Roster.FindPosition(workstation); isFound {
			report.SampleCount = state.Roster.GetMemberWeight(position).SampleCount
		}
	}
	reports.byWorkstation[workstation] = report
}

// expireLevels forgets the reports of an earlier round that is too old or that trained a model since replaced.
func (reports *normReports) expireLevels(state *round.State) {
	age := state.Domain.Round - reports.round
	isModelReplaced := age > 0 && len(state.StudyState.NormLevels) == 0
	if age > maxNormReportAge || isModelReplaced {
		*reports = normReports{}
	}
}

// computeMedian returns the hospital's levels for its dropout notice.
func (reports *normReports) computeMedian() model.NormLevels {
	if reports.manifest == nil {
		return nil
	}
	return reports.manifest.ComputeMedianLevels(slices.Collect(maps.Values(reports.byWorkstation)))
}
