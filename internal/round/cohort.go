package round

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// FrozenWeights holds the weights of the first release of one cohort. If they followed the sample counts, a faulty
// hospital could move the cap with its own count, and recover a capped update from two rounds.
type FrozenWeights struct {
	// Cohort is membership.Policy.Cohort.
	Cohort                 wire.Digest
	WeightCap, WeightFloor uint32
	// Weights is parallel to the roster, which is always the cohort in order of ID.
	Weights []uint32
}

// checkCohortIsComplete keeps each release of a cohort or an exact query a sum over the same workstations.
func (context *Context) checkCohortIsComplete(roster *Roster, isSurvivor []bool, action string) error {
	names := context.Study.ListCohort()
	if len(names) == 0 {
		return nil
	}
	isPresent := map[string]bool{}
	for position, member := range roster.Members {
		isPresent[context.Membership.Workstations[member.Workstation].Name] = isSurvivor[position]
	}
	missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isPresent[name] })
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%d of the cohort's %d workstations %s, expected all; the first that is missing is %s",
		len(names)-len(missing), len(names), action, missing[0])
}

// findFrozenWeights returns nil unless the current cohort has had a release.
func (context *Context) findFrozenWeights() *FrozenWeights {
	cohort := context.Study.Settings.GetPolicy().Cohort
	for index, frozen := range context.StudyState.FrozenWeights {
		if frozen.Cohort == cohort {
			return &context.StudyState.FrozenWeights[index]
		}
	}
	return nil
}

// restoreFrozenWeights reports whether it has set the weights. An incomplete roster gets none, and aborts.
func (roster *Roster) restoreFrozenWeights(context *Context) bool {
	frozen := context.findFrozenWeights()
	if frozen == nil || len(frozen.Weights) != len(roster.Members) {
		return false
	}
	roster.WeightCap = frozen.WeightCap
	roster.WeightFloor = frozen.WeightFloor
	roster.FrozenWeights = frozen.Weights
	return true
}

// freezeWeights also keeps the weights of earlier cohorts, to which a vote may return.
func (state *State) freezeWeights(next *StudyState) {
	policy := state.Study.Settings.GetPolicy()
	mayHaveReleased := state.Phase == protocol.PhaseRecovery || state.Result.AbortReason == errClosureLost.Error()
	if policy.Privacy != membership.PrivacyCohort || !mayHaveReleased || state.findFrozenWeights() != nil {
		return
	}
	frozen := FrozenWeights{
		Cohort: policy.Cohort, WeightCap: state.Roster.WeightCap, WeightFloor: state.Roster.WeightFloor,
	}
	for position := range state.Roster.Members {
		frozen.Weights = append(frozen.Weights, uint32(state.Roster.GetMemberWeight(position).SampleCount))
	}
	next.FrozenWeights = append(slices.Clip(next.FrozenWeights), frozen)
}
