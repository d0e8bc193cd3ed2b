// Package deadline decides when this validator ends a phase of a round.
//
// A due phase ends once each gateway that could still earn a credit is drained, silent or past its bound (drain.go).
// A validator signs its notice only after every certificate that it knew by then is finalized. A quorum of notices
// includes honest ones, so a leader cannot close a phase over a hospital that it censors.
package deadline

import (
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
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
	GetSyncAge() time.Duration
}

// Timer is the local deadline of one phase. After a restart, the peers' heartbeats restore it.
type Timer struct {
	// Self is this validator.
	Self identity.GatewayIndex
	// WatchGroups is that of the custodian. The roster notice needs it.
	WatchGroups func() (isAnyPending func() bool)
	// IsVerifyingShardSince and IsGatewayComputing describe the local work that the dropout notice waits for.
	IsVerifyingShardSince func(start time.Time) bool
	IsGatewayComputing    func() bool
	// TaskDueAt is the end of the study's training time, before which check_in_timeout does not run.
	TaskDueAt time.Time
	// ListAwaitedStudies, if not nil, completes each notice.
	ListAwaitedStudies func(isIdle bool) []membership.StudyID
	// RunClock, if not nil, measures the grace period and the silence of gateways.
	RunClock *host.RunClock

	host   host.Host
	store  store.Store
	ledger Ledger
	peers  *peers.Table
	state  *round.State
	phase  protocol.Phase

	createdAt time.Time
	// openedAt and idleSince, which may be zero, include the roundAge of earlier processes.
	openedAt, idleSince time.Time
	ageSavedAt          time.Time
	// mustAbort is set in the check-in phase of a round with too few eligible workstations.
	mustAbort bool
	// timeLimit is up to date as of chargedAt.
	timeLimit    timeLimit
	chargedAt    time.Time
	saveInterval time.Duration
	// startedAt and deadline are zero until the timer starts. Both move later while it is paused.
	startedAt, deadline time.Time
	updatedAt, dueAt    time.Time
	isPaused            bool
	// totalPause is the time by which pauses have moved deadline since hasRun was set. A restarted validator's wait for
	// its first heartbeats is no outage.
	totalPause time.Duration
	hasRun     bool
	// peerLead is how much earlier than deadline that of f+1 peers was at updatedAt.
	peerLead time.Duration
	// wasInOutage and couldStart are the values of isInOutage and canStart at updatedAt.
	wasInOutage, couldStart bool
	resumption              core.Resumption
	// gracePause is the time from dueAt to updatedAt in which the grace period did not run.
	gracePause time.Duration
	// overloadPause is the part of gracePause that local computation has caused, and overloadCredit what remains of
	// its extension.
	overloadPause, overloadCredit time.Duration
	// starvedTime is that of RunClock at updatedAt.
	starvedTime time.Duration
	stall       ledgerStall
	bounds      membership.DrainBounds
	holds       []identity.HospitalIndex
	// remoteUploadCount and remoteSendTime are maxima over the hospitals that have no gateway after the deadline.
	remoteUploadCount int
	remoteSendTime    time.Duration
	// wasBusy has the last statement of each gateway while it was in service.
	wasBusy map[identity.GatewayIndex]bool
	// lastFailureTime is the time from the deadline, without pauses, from which the bounds count. A member's bound
	// counts from its element of memberFailureTimes instead.
	lastFailureTime    time.Duration
	memberFailureTimes map[identity.HospitalIndex]time.Duration
	// isGroupPending covers the groups that had arrived by the middle of the grace period. It is nil until then.
	isGroupPending func() bool
	// isCertificatePending covers the certificates that the notice waits for. It is nil during the grace period.
	isCertificatePending func() bool
	// submittedKind is the kind of the last notice that was submitted, or 0.
	submittedKind protocol.PayloadKind
	// hasIdleNotice is separate, because that notice can follow the early one.
	hasIdleNotice bool
	// isAdvancing is the own statement of progress in the recovery phase, and progressAt the time of any validator's
	// last one. sumAwaitedAt is when Recovery.IsAwaitingHonestSum last held, or zero.
	isAdvancing              bool
	progressAt, sumAwaitedAt time.Time
}

// NewTimer returns the timer of the current phase of state.
func NewTimer(host host.Host, records store.Store, ledger Ledger, table *peers.Table, state *round.State) *Timer {
	return &Timer{
		host: host, store: records, ledger: ledger, peers: table, state: state,
		phase: state.Phase, createdAt: host.Now(), updatedAt: host.Now(), saveInterval: minSaveInterval,
		ageSavedAt: host.Now(),
		bounds:     state.GetDrainBounds().WithSplitCount(state.Roster.GetSplitCount()),
		wasBusy:    map[identity.GatewayIndex]bool{},
		mustAbort:  state.Phase == protocol.PhaseCheckIn && !state.HasEnoughWorkstations(),

		memberFailureTimes: map[identity.HospitalIndex]time.Duration{},
	}
}

// GetDueTime returns when the deadline passed, or zero.
func (timer *Timer) GetDueTime() time.Time { return timer.dueAt }

// IsDue reports whether the deadline has passed.
func (timer *Timer) IsDue() bool { return !timer.dueAt.IsZero() }

// GetWindow returns the start and the deadline of the phase. Before the timer starts, it assumes that it starts now.
func (timer *Timer) GetWindow() (start, deadline time.Time) {
	if !timer.startedAt.IsZero() {
		return timer.startedAt.Add(-timer.peerLead), timer.deadline.Add(-timer.peerLead)
	}
	now, settings := timer.host.Now(), &timer.state.Study.Settings
	if timer.phase == protocol.PhaseCheckIn {
		return now, now.Add(max(0, timer.TaskDueAt.Sub(now)) + time.Duration(settings.CheckInTimeout))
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

// UpdateDeadline starts, pauses or expires the timer. canStart reports that check-in has begun or, in
// PhaseSubmit, that the roster is certified.
func (timer *Timer) UpdateDeadline(canStart bool) {
	now := timer.host.Now()
	timer.saveAge(now)
	// A gateway that has lagged may have adopted the due time before it can serve the roster.
	if state := timer.state; !timer.couldStart {
		if stated, isFound := timer.peers.FindDeadline(state.Committee, state.Domain.Round, timer.phase); isFound {
			timer.resumption.RecordStart(now, stated, time.Duration(state.Study.Settings.SubmitTimeout))
		}
	}
	timer.couldStart = canStart
	if timer.startedAt.IsZero() && canStart && !timer.IsDue() {
		timer.startWithinTimeLimit(now)
	}
	elapsed := now.Sub(timer.updatedAt)
	timer.updatedAt = now
	starved := timer.measureStarvedTime(elapsed)
	isInOutage := timer.isInOutage(elapsed)
	if !timer.startedAt.IsZero() {
		timer.resumption.Update(now, timer.peers, !timer.peers.IsHeardByQuorum(timer.state.Committee))
	}
	timer.excuseSilence(elapsed, starved, isInOutage)
	if timer.IsDue() {
		timer.pauseGracePeriod(elapsed, starved, isInOutage)
		timer.chargeTimeLimit(now)
		return
	}
	if !timer.startedAt.IsZero() {
		timer.pauseDeadline(now, elapsed)
	}
	timer.adoptPeerDeadline()
	// An outage can move TaskDueAt further than it has paused this timer.
	promised := timer.getPromisedDeadline()
	if !timer.startedAt.IsZero() && timer.TaskDueAt.After(now) && timer.deadline.Before(promised) {
		timer.moveWindow(promised.Sub(timer.deadline))
	}
	timer.adoptPeerDueTime(now)
	timer.chargeTimeLimit(now)
	if !timer.IsDue() && (timer.hasQuorumExpired() || timer.canEndEarly()) {
		timer.dueAt = now
	}
}

// adoptPeerDeadline moves the deadline forward to that of f+1 peers. A restart therefore moves no deadline, and a
// restarted gateway does not hold its last batch while the others close.
func (timer *Timer) adoptPeerDeadline() {
	timer.peerLead = 0
	stated, isFound := timer.peers.FindDeadline(timer.state.Committee, timer.state.Domain.Round, timer.phase)
	if !isFound || timer.startedAt.IsZero() {
		return
	}
	// The heartbeats may precede their senders' detection of an outage. And one honest peer that has not seen a stall
	// would suffice, with f faulty ones, to undo its pause.
	deadline := stated.Add(timer.stall.total + min(timer.totalPause, timer.peers.ScaleTimeout(maxUndetectedPause)))
	if earliest := timer.createdAt.Add(timer.peers.ScaleTimeout(reconnectionTime)); deadline.Before(earliest) {
		deadline = earliest
	}
	if earliest := timer.getPromisedDeadline(); deadline.Before(earliest) {
		deadline = earliest
	}
	if deadline.Before(timer.deadline) {
		timer.moveWindow(deadline.Sub(timer.deadline))
	}
	if !timer.isPaused {
		timer.peerLead = max(0, timer.deadline.Sub(stated))
	}
}

// getPromisedDeadline returns the earliest end of check-in that the gateways' statements of TaskDueAt allow. It is in
// the past in another phase, or without a training time.
func (timer *Timer) getPromisedDeadline() time.Time {
	if timer.phase != protocol.PhaseCheckIn {
		return time.Time{}
	}
	return timer.TaskDueAt.Add(time.Duration(timer.state.Study.Settings.CheckInTimeout))
}

// adoptPeerDueTime ends the phase once f+1 peers, and so an honest one, state that it is due.
func (timer *Timer) adoptPeerDueTime(now time.Time) {
	dueAt, isFound := timer.peers.FindDueTime(timer.state.Committee, timer.state.Domain.Round, timer.phase)
	dueAt = dueAt.Add(timer.stall.total)
	switch {
	case !isFound:
	case dueAt.Before(timer.createdAt):
		// The grace period began before this validator restarted, and does not begin again.
		timer.dueAt = dueAt
	case !dueAt.After(now):
		timer.dueAt = now
	}
}

// hasQuorumExpired reports whether the deadlines of this validator and of a quorum have passed. The own one is not
// enough, because dueAt is final, and an outage that began before the deadline may be undetected.
func (timer *Timer) hasQuorumExpired() bool {
	state := timer.state
	return timer.hasExpired() &&
		1+timer.peers.CountExpired(state.Committee, state.Domain.Round, timer.phase) >= state.Committee.GetQuorum()
}

// hasExpired reports whether the own deadline had passed at the last update. A pause can revert that.
func (timer *Timer) hasExpired() bool {
	return !timer.startedAt.IsZero() && !timer.updatedAt.Before(timer.deadline)
}

func (timer *Timer) isRunning() bool { return !timer.startedAt.IsZero() && !timer.isPaused }

// GetRemaining returns the value of peers.Status.Remaining.
func (timer *Timer) GetRemaining() time.Duration {
	now := timer.host.Now()
	if timer.isSuspension(now.Sub(timer.updatedAt)) {
		now = timer.updatedAt // The next update counts the time since then as a pause.
	}
	switch {
	case timer.IsDue():
		return -timer.getUsedGrace(now)
	case timer.hasExpired():
		return min(timer.deadline.Sub(now), -time.Nanosecond)
	case timer.isRunning():
		return max(timer.deadline.Sub(now), time.Nanosecond)
	}
	return 0
}

func (timer *Timer) moveWindow(offset time.Duration) {
	timer.startedAt = timer.startedAt.Add(offset)
	timer.deadline = timer.deadline.Add(offset)
}

func (timer *Timer) canEndEarly() bool {
	isUnaligned := timer.phase == protocol.PhaseSubmit && timer.state.Study.Settings.RoundPeriod == 0
	return (timer.phase == protocol.PhaseCheckIn || isUnaligned) && timer.state.IsPhaseComplete()
}
