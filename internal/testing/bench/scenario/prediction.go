package scenario

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const (
	// minNeighborCount is the number of neighbors that the mask graph spreads over a workstation's peer hospitals.
	minNeighborCount = 48
	// maxAbortProbability is the risk of a wrong expectation of "published" that is accepted.
	maxAbortProbability = 1e-6
)

// IsListedAsFaulty reports whether a validator fault names validator by its index.
func (scenario *Scenario) IsListedAsFaulty(validator int) bool {
	return slices.ContainsFunc(scenario.ValidatorFaults, func(fault ValidatorFault) bool {
		return slices.Contains(fault.Validators.Indexes, validator)
	})
}

// predictOutcome applies the abort rule to the best and to the worst case of round. In the worst case no
// workstation of a faulty hospital is credited, and the leader is the healthy hospital with the most credits.
func (scenario *Scenario) predictOutcome(round int) string {
	settings, _ := scenario.GetSettings() // Generate validates the scenario.
	hospitalCount := len(scenario.Hospitals)
	certainCounts := make([]int, hospitalCount)
	possibleCounts := make([]int, hospitalCount)
	for _, workstation := range scenario.ListWorkstations() {
		fault := scenario.GetWorkstationFault(round, workstation)
		if fault.MayBeCredited() {
			possibleCounts[workstation.Hospital]++
		}
		if fault.MustBeCredited() && !scenario.IsListedAsFaulty(workstation.Hospital) {
			certainCounts[workstation.Hospital]++
		}
	}
	for _, fault := range scenario.ValidatorFaults {
		if fault.Validators.IsLeader {
			certainCounts[slices.Index(certainCounts, slices.Max(certainCounts))] = 0
		}
	}
	validatorCount := scenario.CountValidators()
	faultLimit := identity.GetFaultLimit(validatorCount)
	minSurvivorCount := settings.ComputeMinSurvivorCount(faultLimit, scenario.Hospitals, scenario.Hospitals)
	abortProbability := 0.0
	for hospital, size := range scenario.Hospitals {
		abortProbability += float64(size) * scenario.computeIsolationProbability(hospital, certainCounts,
			settings.GetMinNeighborHospitals(validatorCount))
	}
	switch {
	case membership.SumWithoutLargest(possibleCounts, faultLimit) < minSurvivorCount:
		return auditlog.OutcomeAborted
	case membership.SumWithoutLargest(certainCounts, faultLimit) >= minSurvivorCount &&
		abortProbability < maxAbortProbability:
		return auditlog.OutcomePublished
	}
	return OutcomeAny
}

// computeIsolationProbability returns the probability that a workstation of hospital has credited neighbors in
// fewer than minHospitalCount other hospitals.
func (scenario *Scenario) computeIsolationProbability(
	hospital int, creditedCounts []int, minHospitalCount int,
) float64 {
	peerCount := len(scenario.Hospitals) - 1
	degree := (minNeighborCount + peerCount - 1) / peerCount
	probabilities := make([]float64, minHospitalCount) // by the number of hospitals with a credited neighbor
	probabilities[0] = 1
	for other, size := range scenario.Hospitals {
		if other == hospital {
			continue
		}
		missProbability := 1.0
		for drawn := range min(degree, size) {
			missProbability *= float64(max(0, size-creditedCounts[other]-drawn)) / float64(size-drawn)
		}
		for count := minHospitalCount - 1; count > 0; count-- {
			probabilities[count] = probabilities[count]*missProbability + probabilities[count-1]*(1-missProbability)
		}
		probabilities[0] *= missProbability
	}
	return computeTotal(probabilities)
}

func computeTotal[T int | float64](values []T) (total T) {
	for _, value := range values {
		total += value
	}
	return total
}
