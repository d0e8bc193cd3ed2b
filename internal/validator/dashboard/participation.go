package dashboard

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/node"
)

// stateNames names the final states of enrolled workstations, for the page and for metric labels.
var stateNames = map[node.WorkstationState]string{
	node.StateSuspended: "suspended",
	node.StateAbsent:    "absent",
	node.StateCheckedIn: "no_roster",
	node.StateOnRoster:  "dropout",
	node.StateCredited:  "credited",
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

// findParticipation returns nil unless this process has executed the end of round.
func findParticipation(inspection *node.Inspection, round uint64) *node.Participation {
	index := slices.IndexFunc(inspection.EndedRounds, func(ended node.Participation) bool {
		return ended.Round == round
	})
	if index < 0 {
		return nil
	}
	return &inspection.EndedRounds[index]
}

// listMissing omits the workstations that checked in for a round without a roster, since they did not cause its abort.
func listMissing(inspection *node.Inspection, round uint64) missingWorkstations {
	participation := findParticipation(inspection, round)
	missing := missingWorkstations{Round: round, IsKnown: participation != nil, Hospitals: []*missingOfHospital{}}
	if participation == nil || participation.IsIdle {
		return missing
	}
	hospitalsByName := map[string]*missingOfHospital{}
	for id, workstation := range inspection.Membership.Workstations {
		state := participation.GetState(id)
		if state == node.StateNotEnrolled {
			continue
		}
		hospital := hospitalsByName[workstation.Hospital]
		if hospital == nil {
			hospital = &missingOfHospital{Hospital: workstation.Hospital, NamesByState: map[string][]string{}}
			hospitalsByName[workstation.Hospital] = hospital
		}
		hospital.EnrolledCount++
		if state == node.StateCredited || state == node.StateCheckedIn {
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
