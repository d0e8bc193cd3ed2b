package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// drawCohort lists the first workstation of each permanent hospital, and some others. It keeps privacy=exact if too
// few hospitals are permanent.
func (schedule *Schedule) drawCohort(random *rand.Rand) {
	var names []string
	var id, hospitalCount int
	for index, hospital := range slices.Concat(schedule.Hospitals, schedule.Members) {
		isListed := schedule.isPermanent(index) && (index < len(schedule.Hospitals) || hospital.isCorrect())
		for rank := range hospital.WorkstationCount {
			if isListed && (rank == 0 || random.IntN(2) == 0) {
				names = append(names, fmt.Sprint("workstation-", id+rank))
			}
		}
		id += hospital.WorkstationCount
		if isListed && hospital.WorkstationCount > 0 {
			hospitalCount++
		}
	}
	validatorCount := len(schedule.Hospitals)
	if hospitalCount <= max(identity.GetFaultLimit(validatorCount)+1,
		schedule.Settings.GetMinNeighborHospitals(validatorCount)) {
		return
	}
	schedule.Settings.Privacy = membership.PrivacyCohort
	schedule.Settings.Cohort = membership.FormatCohort(names)
	schedule.Settings.NormLimit = 1
	schedule.WorkstationFaultRate /= 4 // Each dropout aborts its round.
}

// changeSampleCount tries to move the weights of a cohort.
func (current *participation) changeSampleCount(world *world) {
	if current.study.settings.Privacy == membership.PrivacyCohort && len(current.home.hospital.Behaviors) == 0 {
		current.sampleCount = 1 + world.random.Uint32N(scenario.SampleCount)
	}
}

// checkCohort requires, before a release, the whole cohort with the weights of its first release.
func (history *history) checkCohort(round *roundHistory) {
	expected := round.study.listCohort()
	if len(expected) == 0 {
		return
	}
	weights := map[string]uint32{}
	for workstation := range round.credits {
		weights[workstation.name] = round.getWeight(workstation)
	}
	if round.study.cohortWeights == nil {
		round.study.cohortWeights = weights
	} else if !round.hasReleasedShares {
		history.world.count("cohort: later releases")
	}
	if !slices.Equal(slices.Sorted(maps.Keys(weights)), expected) || !maps.Equal(weights, round.study.cohortWeights) {
		history.world.fail("round %d releases a sum with the weights %v, expected %q with the weights %v",
			round.opening.Round, weights, expected, round.study.cohortWeights)
	}
}
