package statistics

import (
	"slices"

	"tavora.example/fedledger/internal/membership"
)

// Exclusion says why a workstation has StateNotEnrolled.
type Exclusion uint8

// Values of Exclusion.
const (
	// NoExclusion is also that of a round of protocols 1 to 5.
	NoExclusion Exclusion = iota
	ExclusionRevoked
	// ExclusionNotJoined means that its hospital had not joined the round's study, or had left it.
	ExclusionNotJoined
	// ExclusionNotChosen means that its hospital had joined with other workstations.
	ExclusionNotChosen
	ExclusionOutsideCohort
	// ExclusionPolicy means that its hospital had not accepted the privacy policy.
	ExclusionPolicy
)

// listExclusions returns that of each workstation, by ID, or nil if none is excluded from the study of members.
func listExclusions(members *membership.Membership) []Exclusion {
	filtersByHospital := map[string]func(string) bool{}
	for _, hospital := range members.Hospitals {
		if consent, isFound := members.FindConsent(&hospital); isFound && !consent.HasLeft {
			filtersByHospital[hospital.Name] = consent.NewWorkstationFilter()
		}
	}
	isInCohort := members.NewCohortFilter()
	refusingNames := members.ListRefusingHospitals()
	exclusions := make([]Exclusion, len(members.Workstations))
	for id, workstation := range members.Workstations {
		switch isChosen := filtersByHospital[workstation.Hospital]; {
		case workstation.IsRevoked:
			exclusions[id] = ExclusionRevoked
		case isChosen == nil:
			exclusions[id] = ExclusionNotJoined
		case !isChosen(workstation.Name):
			exclusions[id] = ExclusionNotChosen
		case !isInCohort(workstation.Name):
			exclusions[id] = ExclusionOutsideCohort
		case slices.Contains(refusingNames, workstation.Hospital):
			exclusions[id] = ExclusionPolicy
		}
	}
	if !slices.ContainsFunc(exclusions, func(exclusion Exclusion) bool { return exclusion != NoExclusion }) {
		return nil
	}
	return exclusions
}

// GetExclusion returns that of workstation.
func (participation *Participation) GetExclusion(workstation int) Exclusion {
	if workstation >= len(participation.Exclusions) {
		return NoExclusion
	}
	return participation.Exclusions[workstation]
}
