package dashboard

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
)

// stateNames names the final states of enrolled workstations, for the page and for metric labels.
var stateNames = map[statistics.WorkstationState]string{
	statistics.StateSuspended: "suspended",
	statistics.StateAbsent:    "absent",
	statistics.StateCheckedIn: "no_roster",
	statistics.StateOnRoster:  "dropout",
	statistics.StateCredited:  "credited",
}

// missingWorkstations names those that an ended round lacked.
type missingWorkstations struct {
	Round uint64 `json:"round"`
	// IsKnown is false if this process has not executed the end of the round.
	IsKnown bool `json:"known"`
	// Hospitals has those with the most missing workstations first.
	Hospitals []*missingOfHospital `json:"hospitals"`
}

type missingOfHospital struct {
	Hospital      string              `json:"hospital"`
	EnrolledCount int                 `json:"enrolled_count"`
	MissingCount  int                 `json:"missing_count"`
	NamesByState  map[string][]string `json:"names"`
}

// maxRepeatedDropoutCount bounds the result of listRepeatedDropouts.
const maxRepeatedDropoutCount = 100

// repeatedDropout is a workstation of any hospital that has dropped out of at least two recent rounds.
type repeatedDropout struct {
	Workstation  string `json:"workstation"`
	Hospital     string `json:"hospital"`
	DropoutCount int    `json:"dropout_count"`
	// RosterCount counts the rounds for which it was on the roster.
	RosterCount int    `json:"roster_count"`
	LastRound   uint64 `json:"last_round"`
}

// listRepeatedDropouts returns those with the most dropouts first, and no revoked ones.
func listRepeatedDropouts(inspection *core.Inspection) []repeatedDropout {
	dropouts := []repeatedDropout{}
	for id, workstation := range inspection.Membership.Workstations {
		dropout := repeatedDropout{Workstation: workstation.Name, Hospital: workstation.Hospital}
		for index := range inspection.EndedRounds {
			ended := &inspection.EndedRounds[index]
			state := ended.GetState(id)
			if state >= statistics.StateOnRoster {
				dropout.RosterCount++
			}
			if state == statistics.StateOnRoster {
				dropout.DropoutCount++
				dropout.LastRound = ended.Round
			}
		}
		if dropout.DropoutCount > 1 && !workstation.IsRevoked {
			dropouts = append(dropouts, dropout)
		}
	}
	slices.SortFunc(dropouts, func(left, right repeatedDropout) int {
		return cmp.Or(cmp.Compare(right.DropoutCount, left.DropoutCount), cmp.Compare(right.LastRound, left.LastRound))
	})
	return dropouts[:min(len(dropouts), maxRepeatedDropoutCount)]
}

// findParticipation returns nil unless this process has executed the end of round.
func findParticipation(inspection *core.Inspection, round uint64) *statistics.Participation {
	index := slices.IndexFunc(inspection.EndedRounds, func(ended statistics.Participation) bool {
		return ended.Round == round
	})
	if index < 0 {
		return nil
	}
	return &inspection.EndedRounds[index]
}

// listMissing omits the workstations that checked in for a round without a roster, since they did not cause its abort.
func listMissing(inspection *core.Inspection, round uint64) missingWorkstations {
	participation := findParticipation(inspection, round)
	missing := missingWorkstations{Round: round, IsKnown: participation != nil, Hospitals: []*missingOfHospital{}}
	if participation == nil || participation.IsIdle {
		return missing
	}
	hospitalsByName := map[string]*missingOfHospital{}
	for id, workstation := range inspection.Membership.Workstations {
		state := participation.GetState(id)
		if state == statistics.StateNotEnrolled {
			continue
		}
		hospital := hospitalsByName[workstation.Hospital]
		if hospital == nil {
			hospital = &missingOfHospital{Hospital: workstation.Hospital, NamesByState: map[string][]string{}}
			hospitalsByName[workstation.Hospital] = hospital
		}
		hospital.EnrolledCount++
		if state == statistics.StateCredited || state == statistics.StateCheckedIn {
			continue
		}
		if hospital.MissingCount == 0 {
			missing.Hospitals = append(missing.Hospitals, hospital)
		}
		hospital.MissingCount++
		hospital.NamesByState[stateNames[state]] = append(hospital.NamesByState[stateNames[state]], workstation.Name)
	}
	slices.SortStableFunc(missing.Hospitals, func(left, right *missingOfHospital) int {
		return cmp.Compare(right.MissingCount, left.MissingCount)
	})
	return missing
}
