package investigation

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

// maxPendingCount investigations before their deadline block the next roster, which bounds the snapshot.
const maxPendingCount = 4

// CountNotice counts the notice of author for round, in currentRound. A quorum makes each pending hospital overdue.
func (tracker *Tracker) CountNotice(author identity.ValidatorIndex, round, currentRound uint64) {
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
	investigation.DeadlineRound = currentRound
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
