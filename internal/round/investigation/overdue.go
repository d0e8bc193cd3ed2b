package investigation

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

const (
	// MaxStrikeCount overdue investigations keep a hospital off rosters.
	MaxStrikeCount = 3
	// maxPendingCount investigations before their deadline block the next roster, which bounds the snapshot.
	maxPendingCount = 4
)

// CountNotice counts the notice of author for round. A quorum makes each pending hospital overdue.
func (tracker *Tracker) CountNotice(author identity.ValidatorIndex, round uint64) {
	investigation := tracker.FindAnswerable(round)
	if investigation == nil || !investigation.IsPending() {
		return
	}
	if tracker.noticeAuthors[round] == nil {
		tracker.noticeAuthors[round] = map[identity.ValidatorIndex]bool{}
	}
	tracker.noticeAuthors[round][author] = true
	if tracker.GetNoticeCount(round) < identity.GetQuorum(len(tracker.members.Hospitals)) {
		return
	}
	tracker.exclusions = nil
	for index := range investigation.Cases {
		if hospital := &investigation.Cases[index]; hospital.Status == StatusPending {
			tracker.markOverdue(investigation, hospital)
		}
	}
}

// GetNoticeCount returns the number of validators whose notice for round this tracker has counted.
func (tracker *Tracker) GetNoticeCount(round uint64) int { return len(tracker.noticeAuthors[round]) }

func (tracker *Tracker) markOverdue(investigation *Investigation, hospital *Case) {
	hospital.Status = StatusOverdue
	for index := range hospital.Items {
		if item := &hospital.Items[index]; !item.IsComplete() {
			item.OverdueKey = new(tracker.members.Workstations[item.Workstation].Key)
		}
	}
	_, incompleteCount := hospital.CountMissing()
	tracker.appendEntry(auditlog.Verdict{
		Header:   investigation.newHeader(auditlog.TypeVerdict),
		Hospital: hospital.Hospital, Verdict: auditlog.VerdictOverdue, Reason: auditlog.ReasonMissingAnswers,
		MissingCount: incompleteCount, StrikeCount: tracker.CountStrikes(hospital.Hospital),
	})
}

// CountStrikes returns the number of open investigations in which the hospital called name has a strike.
func (tracker *Tracker) CountStrikes(name string) (count int) {
	for _, investigation := range tracker.state.Open {
		if hospital := investigation.FindCase(name); hospital != nil && hospital.HasStrike() {
			count++
		}
	}
	return count
}

// IsRosterBlocked reports that round must get no roster yet, because one that exceeded its budget at least two rounds
// earlier lacks its verdicts. Without this, short rounds would be skipped or scaled without limit until the deadline.
// It also applies maxPendingCount.
func (tracker *Tracker) IsRosterBlocked(round uint64) bool {
	pendingCount := 0
	for _, investigation := range tracker.state.Open {
		if !investigation.IsPending() {
			continue
		}
		if !investigation.isWithinBudget() && investigation.Round+2 <= round {
			return true
		}
		pendingCount++
	}
	return pendingCount >= maxPendingCount
}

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
		if len(rounds) >= MaxStrikeCount {
			excluded.hospitals[name] = fmt.Errorf("hospital %q owes answers for rounds %v", name, rounds)
		}
	}
	for _, name := range tracker.convicted {
		excluded.hospitals[name] = fmt.Errorf("an investigation has found hospital %q guilty", name)
	}
	tracker.exclusions = excluded
	return excluded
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
