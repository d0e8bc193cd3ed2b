package core

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
)

const (
	// After minDisconnectingSuspension, a workstation may have closed its connection, which withdraws its update.
	minDisconnectingSuspension = 2 * time.Second
	// maxStartLag exceeds the difference between the starts of a phase at gateways that follow the ledger.
	maxStartLag = time.Second
	// repeatedUploadTimeout is twice a workstation's longest backoff.
	repeatedUploadTimeout = 4 * time.Second
)

// Resumption tracks whether a restart, a suspension or a lag of a gateway may have interrupted punctual uploads.
type Resumption struct {
	// resumedAt is the time of the restart, or the end of the last long suspension or of the outage after either.
	resumedAt time.Time
	updatedAt time.Time
}

// RecordRestart takes the time at which the restarted process resumes the phase.
func (resumption *Resumption) RecordRestart(now time.Time) { resumption.resumedAt = now }

// RecordStart takes the deadline that the validators state when this gateway begins a phase of timeout. If it has
// lagged behind them, its workstations have only now got the roster.
func (resumption *Resumption) RecordStart(now, deadline time.Time, timeout time.Duration) {
	if deadline.Sub(now) < timeout-maxStartLag {
		resumption.resumedAt = now
	}
}

// Update runs several times a second. isInOutage holds while workstations do not retry here, for lack of a quorum.
func (resumption *Resumption) Update(now time.Time, table *peers.Table, isInOutage bool) {
	if resumption.isSuspended(now, table) || isInOutage && resumption.IsRecent(now, table) {
		resumption.resumedAt = now
	}
	resumption.updatedAt = now
}

func (resumption *Resumption) isSuspended(now time.Time, table *peers.Table) bool {
	return !resumption.updatedAt.IsZero() &&
		now.Sub(resumption.updatedAt) > max(minDisconnectingSuspension, table.ScaleTimeout(minDisconnectingSuspension))
}

// IsRecent reports whether workstations may still return with the interrupted uploads.
func (resumption *Resumption) IsRecent(now time.Time, table *peers.Table) bool {
	// A request may precede the first update after the suspension.
	return now.Sub(resumption.resumedAt) < table.ScaleTimeout(repeatedUploadTimeout) ||
		resumption.isSuspended(now, table)
}
