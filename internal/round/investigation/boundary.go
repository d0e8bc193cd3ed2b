package investigation

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

const (
	// ExpiryCount later investigations end one whose aggregate was applied. Lost disks would otherwise give every
	// honest hospital three strikes in time. It exceeds MaxStrikeCount, so that constant silence reaches that.
	ExpiryCount = 8
	// MaxOverdueBytes bounds the part of a snapshot that lets workstations answer after their deadline.
	MaxOverdueBytes = 16 << 20
)

// Finish ends the round, and returns the state of the next. canceledRounds lists the investigations that a quorum has
// canceled.
func (tracker *Tracker) Finish(canceledRounds []uint64) State {
	next := tracker.state
	next.Open = nil
	for _, investigation := range tracker.state.Open {
		outcome := tracker.findOutcome(investigation, canceledRounds)
		if outcome == "" {
			next.Open = append(next.Open, investigation)
			continue
		}
		header := investigation.newHeader(auditlog.TypeInvestigationEnd)
		tracker.appendEntry(auditlog.InvestigationEnd{Header: header, Outcome: outcome})
	}
	evictOldest(next.Open)
	return next
}

// findOutcome returns the auditlog.InvestigationEnd.Outcome of investigation, or "" if it stays open.
func (tracker *Tracker) findOutcome(investigation *Investigation, canceledRounds []uint64) string {
	isOld := tracker.state.StartedCount >= investigation.Ordinal+ExpiryCount
	switch {
	case !investigation.IsPending() && !investigation.hasStatus(StatusOverdue) && !investigation.hasStatus(StatusLate):
		return auditlog.OutcomeCompleted
	case slices.Contains(canceledRounds, investigation.Round):
		return auditlog.OutcomeCanceled
	case investigation.Trigger != auditlog.TriggerSkipped && isOld && !investigation.IsPending():
		return auditlog.OutcomeExpired
	}
	return ""
}

// evictOldest reduces the oldest overdue investigations to their strikes, so that the rest fit MaxOverdueBytes.
func evictOldest(open []*Investigation) {
	sizeBytes := 0
	for _, investigation := range slices.Backward(open) {
		if investigation.Scope == nil || investigation.IsPending() {
			continue
		}
		sizeBytes += len(wire.Encode(investigation))
		if sizeBytes <= MaxOverdueBytes {
			continue
		}
		investigation.Scope = nil
		for index := range investigation.Cases {
			investigation.Cases[index].Items = nil
			investigation.Cases[index].Remainder = nil
		}
	}
}
