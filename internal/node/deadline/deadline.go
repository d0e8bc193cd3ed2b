// Package deadline decides when this validator ends a phase of a round.
//
// A validator signs its notice only after every certificate that it knew at its deadline is finalized. A quorum of
// notices includes honest ones, so a leader cannot close a phase over a hospital that it censors.
package deadline

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// Ledger is the part of the ledger that a Timer uses.
type Ledger interface {
	Submit(kind protocol.PayloadKind, body []byte) wire.Digest
	WatchPending(kind protocol.PayloadKind) (isAnyPending func() bool)
	IsPending(digest wire.Digest) bool
}

// Timer is the local deadline of one phase. After a restart, the peers' heartbeats restore it.
type Timer struct {
	// GetNormLevels, if not nil, returns protocol.Notice.NormLevels for the dropout notice.
	GetNormLevels func() model.NormLevels
	// WatchGroups is that of the custodian. The roster notice needs it.
	WatchGroups func() (isAnyPending func() bool)

	host   host.Host
	store  store.Store
	ledger Ledger
	peers  *peers.Table
	state  *round.State
	phase  protocol.Phase

	createdAt time.Time
	// mustAbort is set in the check-in phase of a round with too few eligible workstations.
	mustAbort bool
	// timeLimit is up to date as of chargedAt.
	timeLimit timeLimit
	chargedAt time.Time
	// startedAt and deadline are zero until the timer starts. Both move later while it is paused.
	startedAt, deadline time.Time
	updatedAt, dueAt    time.Time
	isPaused            bool
	// gracePause is the time from dueAt to updatedAt in which the grace period did not run.
	gracePause time.Duration
	stall      ledgerStall
	// isGroupPending covers the groups that had arrived by the middle of the grace period. It is nil until then.
	isGroupPending func() bool
	// isCertificatePending covers the certificates that the notice waits for. It is nil during the grace period.
	isCertificatePending func() bool
	// submittedKind is the kind of the last notice that was submitted, or 0.
	submittedKind protocol.PayloadKind
}

// NewTimer returns the timer of the current phase of state.
func NewTimer(host host.Host, records store.Store, ledger Ledger, table *peers.Table, state *round.State) *Timer {
	return &Timer{
		host: host, store: records, ledger: ledger, peers: table, state: state,
		phase: state.Phase, createdAt: host.Now(),
		mustAbort: state.Phase == protocol.PhaseCheckIn && !state.HasEnoughWorkstations(),
	}
}

// GetDueTime returns when the deadline passed, or zero.
func (timer *Timer) GetDueTime() time.Time { return timer.dueAt }

// IsDue reports whether the deadline has passed.
func (timer *Timer) IsDue() bool { return !timer.dueAt.IsZero() }

// GetWindow returns the start and the deadline of the phase. Before the timer starts, it assumes that it starts now.
func (timer *Timer) GetWindow() (start, deadline time.Time) {
	if !timer.startedAt.IsZero() {
		return timer.startedAt, timer.deadline
	}
	now, settings := timer.host.Now(), &timer.state.Membership.Settings
	if timer.phase == protocol.PhaseCheckIn {
		return now, now.Add(time.Duration(settings.CheckInTimeout))
	}
	if timer.phase == protocol.PhaseRecovery {
		return now, now.Add(computeRecoveryTimeout(timer.state))
	}
	deadline = now.Add(time.Duration(settings.SubmitTimeout))
	if period := time.Duration(settings.RoundPeriod).Milliseconds(); period > 0 {
		// The roster's agreed time selects the multiple, so that all validators select the same one.
		// Wrong clocks may have agreed on a future time, so the wait is at most one period on the monotonic clock.
		remaining := time.UnixMilli((timer.state.UnixMillis/period + 1) * period).Sub(now)
		if periodEnd := now.Add(min(remaining, time.Duration(settings.RoundPeriod))); periodEnd.After(deadline) {
			deadline = periodEnd
		}
	}
	return now, deadline
}

// UpdateDeadline starts, pauses or expires the timer. canStart reports that a check-in is finalized or a change
// is waiting or, in PhaseSubmit, that the roster is certified.
func (timer *Timer) UpdateDeadline(canStart bool) {
	now := timer.host.Now()
	if timer.startedAt.IsZero() && canStart && !timer.IsDue() {
		timer.startWithinTimeLimit(now)
	}
	timer.chargeTimeLimit(now)
	elapsed := now.Sub(timer.updatedAt)
	timer.updatedAt = now
	if timer.IsDue() {
		timer.pauseGracePeriod(elapsed)
		return
	}
	if !timer.startedAt.IsZero() {
		timer.pauseDeadline(now, elapsed)
	}
	timer.adoptPeerDeadline(now)
	if !timer.IsDue() && (timer.hasExpired(now) || timer.canEndEarly()) {
		timer.dueAt = now
	}
}

// adoptPeerDeadline moves the deadline forward to that of f+1 peers. A restart therefore moves no deadline, and a
// restarted gateway does not hold its last batch while the others close.
func (timer *Timer) adoptPeerDeadline(now time.Time) {
	deadline, isFound := timer.peers.FindDeadline(timer.state.Committee, timer.state.Domain.Round, timer.phase)
	// One honest peer that has not seen the stall would otherwise suffice, with f faulty ones, to undo its pause.
	deadline = deadline.Add(timer.stall.total)
	switch {
	case !isFound:
	case deadline.Before(timer.createdAt):
		// The grace period began before this validator restarted, and does not begin again.
		timer.dueAt = deadline
	case !deadline.After(now):
		timer.dueAt = now
	case timer.isRunning() && deadline.Before(timer.deadline):
		timer.startedAt = timer.startedAt.Add(deadline.Sub(timer.deadline))
		timer.deadline = deadline
	}
}

// hasExpired waits for overdue heartbeats. An expiry is final, and the quorum may have been lost before the deadline.
func (timer *Timer) hasExpired(now time.Time) bool {
	return timer.isRunning() && !now.Before(timer.deadline) && timer.peers.HasRecentQuorum(timer.state.Committee)
}

func (timer *Timer) isRunning() bool { return !timer.startedAt.IsZero() && !timer.isPaused }

// GetRemaining returns the value of peers.Status.Remaining.
func (timer *Timer) GetRemaining() time.Duration {
	switch {
	case timer.IsDue():
		return -timer.getUsedGrace(timer.host.Now())
	case timer.isRunning():
		return timer.deadline.Sub(timer.host.Now())
	}
	return 0
}

// pauseDeadline moves the window by the time in which there was no quorum or the ledger was stalled. elapsed is the
// time since the last update.
func (timer *Timer) pauseDeadline(now time.Time, elapsed time.Duration) {
	isStalled := timer.phase == protocol.PhaseRecovery && timer.stall.update(timer.ledger, now, elapsed)
	isPaused := isStalled || !timer.peers.HasQuorum(timer.state.Committee)
	var pause time.Duration
	if timer.isPaused || isPaused {
		pause = elapsed
	}
	if !timer.isPaused && isPaused {
		// Either cause is detected only ContactTimeout after it began.
		pause = min(pause+timer.peers.GetContactTimeout(), now.Sub(timer.startedAt))
	}
	timer.startedAt = timer.startedAt.Add(pause)
	timer.deadline = timer.deadline.Add(pause)
	timer.isPaused = isPaused
}

func (timer *Timer) canEndEarly() bool {
	isUnaligned := timer.phase == protocol.PhaseSubmit && timer.state.Membership.Settings.RoundPeriod == 0
	return (timer.phase == protocol.PhaseCheckIn || isUnaligned) && timer.state.IsNobodyMissing()
}
