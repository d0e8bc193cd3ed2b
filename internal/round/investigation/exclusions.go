package investigation

import (
	"cmp"
	"fmt"
)

// MaxStrikeCount overdue investigations keep a hospital off rosters.
const MaxStrikeCount = 3

// exclusions holds the reasons why hospitals, by name, and workstations, by ID, are kept off rosters.
type exclusions struct {
	hospitals    map[string]error
	workstations map[uint32]error
}

// CheckEligibility returns the reason why investigations keep workstation off the next roster, or nil.
func (tracker *Tracker) CheckEligibility(workstation uint32) error {
	excluded := tracker.getExclusions()
	hospital := tracker.members.Workstations[workstation].Hospital
	return cmp.Or(excluded.hospitals[hospital], excluded.workstations[workstation])
}

// HasExclusions reports whether CheckEligibility fails for any workstation.
func (tracker *Tracker) HasExclusions() bool {
	excluded := tracker.getExclusions()
	return len(excluded.hospitals)+len(excluded.workstations) > 0
}

func (tracker *Tracker) getExclusions() *exclusions {
	if tracker.exclusions != nil {
		return tracker.exclusions
	}
	excluded := &exclusions{hospitals: map[string]error{}, workstations: map[uint32]error{}}
	overdueRounds := map[string][]uint64{}
	for _, investigation := range tracker.state.Open {
		for _, hospital := range investigation.Cases {
			if hospital.HasStrike() {
				overdueRounds[hospital.Hospital] = append(overdueRounds[hospital.Hospital], investigation.Round)
				tracker.excludeWorkstations(excluded, investigation.Round, hospital.Items)
			}
		}
	}
	for name, rounds := range overdueRounds {
		if len(rounds) >= MaxStrikeCount && !tracker.isSingleOutage(name, rounds[len(rounds)-1]) {
			excluded.hospitals[name] = fmt.Errorf("hospital %q owes answers for rounds %v", name, rounds)
		}
	}
	for _, name := range tracker.convicted {
		excluded.hospitals[name] = fmt.Errorf("an investigation has found hospital %q guilty", name)
	}
	tracker.exclusions = excluded
	return excluded
}

// isSingleOutage reports that all strikes of the hospital called name, of which the last is for lastRound, are for one
// workstation, and for rounds that it joined before its first deadline. At most two of those can be skipped, and the
// workstation is on no later roster, so sparing its hospital allows no more skipped rounds than two strikes do.
func (tracker *Tracker) isSingleOutage(name string, lastRound uint64) bool {
	missing := map[uint32]bool{}
	for _, investigation := range tracker.state.Open {
		hospital := investigation.FindCase(name)
		if hospital == nil || !hospital.HasStrike() {
			continue
		}
		// A late clearance and an eviction leave no items, so the workstation is unknown.
		if len(hospital.Items) == 0 || lastRound > investigation.DeadlineRound {
			return false
		}
		for _, item := range hospital.Items {
			if !item.IsComplete() {
				missing[item.Workstation] = true
			}
		}
	}
	return len(missing) == 1
}

func (tracker *Tracker) excludeWorkstations(excluded *exclusions, round uint64, items []Item) {
	for _, item := range items {
		// A workstation that has lost its update returns when its hospital gives it a new key. The strike stays.
		enrolled := &tracker.members.Workstations[item.Workstation]
		if !item.IsComplete() && *item.OverdueKey == enrolled.Key {
			excluded.workstations[item.Workstation] = fmt.Errorf(
				"workstation %q owes an answer for round %d; if its update is lost, enroll it with a new key",
				enrolled.Name, round)
		}
	}
}
