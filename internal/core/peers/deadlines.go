package peers

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// FindDeadline returns, on the local clock, the earliest time by which the deadlines of f+1 peers for phase of round
// pass. One of those is honest, so the result is not before the earliest honest deadline.
func (table *Table) FindDeadline(
	committee *identity.Committee, round uint64, phase protocol.Phase,
) (deadline time.Time, isFound bool) {
	return selectDeadline(committee, table.listDeadlines(committee, round, phase, Status.hasDeadline))
}

// IsDeadlineBounded reports whether 2f+1 peers state a deadline, so that the result of FindDeadline is also not after
// the latest honest one.
func (table *Table) IsDeadlineBounded(committee *identity.Committee, round uint64, phase protocol.Phase) bool {
	return table.CountDeadlines(committee, round, phase) >= 2*committee.GetThreshold()-1
}

// CountDeadlines returns how many peers state a deadline for phase of round.
func (table *Table) CountDeadlines(committee *identity.Committee, round uint64, phase protocol.Phase) int {
	return len(table.listDeadlines(committee, round, phase, Status.hasDeadline))
}

func (status Status) hasDeadline() bool { return status.IsDue || status.Remaining != 0 }

// FindDueTime is FindDeadline for the peers that state IsDue.
func (table *Table) FindDueTime(
	committee *identity.Committee, round uint64, phase protocol.Phase,
) (dueAt time.Time, isFound bool) {
	isDue := func(status Status) bool { return status.IsDue && status.Remaining <= 0 }
	return selectDeadline(committee, table.listDeadlines(committee, round, phase, isDue))
}

// CountExpired returns how many peers in committee state that their timers for phase of round have ended.
func (table *Table) CountExpired(committee *identity.Committee, round uint64, phase protocol.Phase) int {
	return len(table.listDeadlines(committee, round, phase, Status.HasExpired))
}

func (table *Table) listDeadlines(
	committee *identity.Committee, round uint64, phase protocol.Phase, isSelected func(Status) bool,
) []time.Time {
	now := table.host.Now()
	deadlines := make([]time.Time, 0, len(committee.Keys))
	for _, key := range committee.Keys {
		peer := table.records[key]
		isInPhase := peer.status.Round == round && peer.status.Phase == phase
		// The timer or grace period of a disconnected peer may have paused since its heartbeat.
		isOverdue := key != table.self && now.Sub(peer.receivedAt) >= table.ScaleTimeout(OverdueTimeout)
		if isInPhase && isSelected(peer.status) && !isOverdue {
			deadlines = append(deadlines, peer.receivedAt.Add(peer.status.Remaining))
		}
	}
	return deadlines
}

func selectDeadline(committee *identity.Committee, deadlines []time.Time) (deadline time.Time, isFound bool) {
	if len(deadlines) < committee.GetThreshold() {
		return time.Time{}, false
	}
	slices.SortFunc(deadlines, time.Time.Compare)
	return deadlines[committee.GetThreshold()-1], true
}
