package round

import "fmt"

// checkUnmaskingIsSafe applies the abort rule: enough survivors, and none that f hospitals could isolate.
func (state *State) checkUnmaskingIsSafe(roster *Roster, isSurvivor []bool, action string) error {
	survivorCount := 0
	for _, hasSurvived := range isSurvivor {
		if hasSurvived {
			survivorCount++
		}
	}
	if expected := state.Directory.ComputeMinSurvivorCount(); survivorCount < expected {
		return fmt.Errorf("%d workstations %s, expected at least %d", survivorCount, action, expected)
	}
	expected := state.Membership.Settings.GetMinNeighborHospitals(len(state.Committee.Keys))
	if position, hospitalCount, isFound := roster.Graph.FindIsolated(isSurvivor, expected); isFound {
		return fmt.Errorf("%s has neighbors that %s in %d other hospitals, expected at least %d",
			state.Membership.Workstations[roster.Members[position].Workstation].Name, action, hospitalCount, expected)
	}
	return nil
}
