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
	round  uint64
	levels map[uint32]model.NormLevel
}

// addLevel ignores guests, or a faulty hospital's workstations could outnumber those of an honest one.
func (reports *normReports) addLevel(
	state *round.State, self identity.HospitalIndex, workstation uint32, level model.NormLevel,
) {
	if level == 0 || level > model.MaxNormLevel || state.Directory.GetEligibleHospital(workstation) != int(self) {
		return
	}
	if reports.round != state.Domain.Round {
		*reports = normReports{round: state.Domain.Round, levels: map[uint32]model.NormLevel{}}
	}
	reports.levels[workstation] = level
}

// expireLevels forgets the reports of an earlier round that is too old or that trained a model since replaced.
func (reports *normReports) expireLevels(state *round.State) {
	age := state.Domain.Round - reports.round
	isModelReplaced := age > 0 && state.Snapshot.NormLevel == 0
	if age > maxNormReportAge || isModelReplaced {
		*reports = normReports{}
	}
}

// computeMedian returns the hospital's level for its dropout notice, or 0 if it has none.
func (reports *normReports) computeMedian() model.NormLevel {
	if len(reports.levels) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(reports.levels))[len(reports.levels)/2]
}
