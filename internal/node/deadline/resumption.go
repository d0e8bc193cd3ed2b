package deadline

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const (
	// After minDisconnectingSuspension, a workstation may have closed its connection, which withdraws its update.
	minDisconnectingSuspension = 2 * time.Second
	// repeatedUploadTimeout is twice a workstation's longest backoff.
	repeatedUploadTimeout = 4 * time.Second
)

// recordResumption takes elapsed, the time between the last two updates.
func (timer *Timer) recordResumption(elapsed time.Duration) {
	if timer.hasInterruptedUploads(elapsed) {
		timer.resumedAt = timer.updatedAt
	}
}

func (timer *Timer) hasInterruptedUploads(elapsed time.Duration) bool {
	return !timer.startedAt.IsZero() &&
		elapsed > max(minDisconnectingSuspension, timer.peers.ScaleTimeout(minDisconnectingSuspension))
}

// AwaitsRepeatedUploads implements gateway.Timer. The grace period runs meanwhile, so the close bound is unchanged.
func (timer *Timer) AwaitsRepeatedUploads() bool {
	if timer.phase != protocol.PhaseSubmit {
		return false
	}
	// A request may precede the first update after the suspension.
	return timer.host.Now().Sub(timer.resumedAt) < timer.peers.ScaleTimeout(repeatedUploadTimeout) ||
		timer.hasInterruptedUploads(timer.host.Now().Sub(timer.updatedAt))
}
