package peers

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
)

// Schedule decides when a process sends its heartbeats.
type Schedule struct {
	sentStatus Status
	sentAt     time.Time
}

// Advance reports whether status must be sent at now: periodically, and at once when a change could affect a peer's
// notice or release of shares. deadline is that of the sender's phase.
func (schedule *Schedule) Advance(now, deadline time.Time, status Status, factor host.TimeoutFactor) bool {
	sent := schedule.sentStatus
	interval := factor.Scale(IdleInterval)
	// Peers delay their notices for a busy gateway, so they must learn of new work before the deadline.
	hasUrgentWork := status.IsBusy && !sent.IsBusy && deadline.Sub(now) < interval
	// Long before the upload deadline no notice depends on the work, and n² heartbeats a second would slow it down. In
	// check-in, the heartbeats of a light gateway also fetch the events that it lacks.
	isEarlyUpload := status.Phase == protocol.PhaseSubmit && deadline.Sub(now) >= interval
	if status.IsBusy && !isEarlyUpload || status.HasExpired() {
		interval = factor.Scale(BusyInterval)
	}
	isUrgent := hasUrgentWork || status.IsDue && !sent.IsDue || sent.IsBusy && !status.IsBusy ||
		status.HasExpired() != sent.HasExpired() || status.HasWaitingWorkstations != sent.HasWaitingWorkstations ||
		sent.IsOutOfService && !status.IsOutOfService || status.Closure != nil && status.Closure != sent.Closure
	if !isUrgent && now.Truncate(interval).Equal(schedule.sentAt.Truncate(interval)) {
		return false
	}
	*schedule = Schedule{sentStatus: status, sentAt: now}
	return true
}
