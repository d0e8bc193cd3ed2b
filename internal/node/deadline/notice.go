package deadline

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// UpdateNotice submits the notice once the deadline has passed, no gateway is awaited, and the certificates known at
// that moment are finalized. own is the status of this validator.
func (timer *Timer) UpdateNotice(own peers.Status) {
	timer.holds = timer.holds[:0]
	certificateKind, noticeKind := protocol.PayloadCheckIns, protocol.PayloadRosterNotice
	if timer.phase == protocol.PhaseSubmit {
		certificateKind, noticeKind = protocol.PayloadBatch, protocol.PayloadDropoutNotice
	}
	// The ledger ignores the notices of the check-in phase until the investigation of the previous round has ended.
	if timer.submittedKind == noticeKind || timer.state.Investigation.IsOpen() || timer.isAbortDeferred() {
		return
	}
	// This round gets no roster, so the notices only date its result.
	if timer.state.Snapshot.HasDeferredDeparture {
		timer.submitNotice(noticeKind)
		return
	}
	if !timer.IsDue() {
		timer.submitEarlyNotice()
		return
	}
	if !timer.state.IsPhaseComplete() {
		isWaiting := timer.updateGracePeriod(own)
		if isWaiting {
			timer.isCertificatePending = nil // A gateway may withdraw its statement until the notice is signed.
			return
		}
		if timer.isCertificatePending == nil {
			timer.isCertificatePending = timer.ledger.WatchPending(certificateKind)
		}
		if timer.isCertificatePending() {
			return
		}
	}
	timer.submitNotice(noticeKind)
}

// isAbortDeferred keeps a round that must abort open for one period, unless a change waits for its end. The next round
// would abort too, and each restarts every trainer.
func (timer *Timer) isAbortDeferred() bool {
	settings := &timer.state.Study.Settings
	return timer.mustAbort && !timer.state.Governance.IsChangeWaiting() &&
		timer.GetAge() < time.Duration(max(settings.RoundPeriod, settings.CheckInTimeout))
}

// updateGracePeriod reports whether the notice still waits for a gateway.
func (timer *Timer) updateGracePeriod(own peers.Status) (isWaiting bool) {
	usedGrace := timer.getUsedGrace(timer.host.Now())
	if timer.phase == protocol.PhaseCheckIn && timer.isGroupPending == nil &&
		usedGrace >= time.Duration(timer.state.Study.Settings.GracePeriod)/2 {
		timer.isGroupPending = timer.WatchGroups()
	}
	timer.updateHolds(own)
	// An outage that has just begun has not paused the timeouts yet, but shows as a missing heartbeat.
	return len(timer.holds) > 0 || !timer.peers.HasQuorumWithin(timer.state.Committee, 3*peers.BusyInterval/2)
}

// pauseGracePeriod stops the grace period without a quorum, because no batch can be certified then, and a gateway
// beyond the partition cannot announce one. Its second half, in which certificates form, also waits until this
// validator has answered the check-in groups of the first. A faulty gateway gains no more than the time to verify its
// limit of groups, and nothing by sending them slowly.
func (timer *Timer) pauseGracePeriod(elapsed, starved time.Duration, isInOutage bool) {
	hasBacklog := timer.isGroupPending != nil && timer.isGroupPending()
	isOverloaded := timer.updateOverload(elapsed - starved)
	if !timer.isPaused && !timer.peers.HasRecentQuorum(timer.state.Committee) {
		// The outage began at the last heartbeats.
		elapsed = min(elapsed+timer.peers.ScaleTimeout(peers.OverdueTimeout), timer.getUsedGrace(timer.updatedAt))
	}
	// Heartbeats go on while a disk stalls, but acknowledgements do not. Unlike overload, that pause has no bound.
	isDiskStalled := timer.ledger.GetSyncAge() > timer.peers.GetContactTimeout()
	timer.isPaused = hasBacklog || isOverloaded || isInOutage || isDiskStalled
	if timer.isPaused {
		timer.gracePause += elapsed
	} else {
		timer.gracePause += starved
	}
}

// getUsedGrace returns for how long the grace period has run.
func (timer *Timer) getUsedGrace(now time.Time) time.Duration {
	return now.Sub(timer.dueAt) - timer.gracePause
}

// submitEarlyNotice lets the last check-in seal the roster. With a round_period that would end no round sooner, and
// the roster's time, which selects the upload deadline, would be too early.
func (timer *Timer) submitEarlyNotice() {
	state := timer.state
	if timer.phase == protocol.PhaseCheckIn && len(state.CheckIns) > 0 && state.Study.Settings.RoundPeriod == 0 &&
		timer.submittedKind != protocol.PayloadEarlyNotice {
		timer.submitNotice(protocol.PayloadEarlyNotice)
	}
}

// SubmitIdleNotice asks to end a round for which round.State.CanEndForChange holds. It leaves the deadline as it is,
// because a check-in may still be finalized first.
func (timer *Timer) SubmitIdleNotice() {
	if !timer.hasIdleNotice && timer.submittedKind != protocol.PayloadRosterNotice &&
		!timer.state.Investigation.IsOpen() {
		timer.hasIdleNotice = true
		timer.sendNotice(protocol.PayloadIdleNotice)
	}
}

func (timer *Timer) submitNotice(kind protocol.PayloadKind) {
	timer.submittedKind = kind
	timer.sendNotice(kind)
}

func (timer *Timer) sendNotice(kind protocol.PayloadKind) {
	// Only an author's first notice counts, so another after a restart would only add blocks.
	if timer.state.HasNoticeOf(identity.ValidatorIndex(timer.Self), kind) {
		return
	}
	notice := protocol.Notice{UnixMillis: timer.host.Now().UnixMilli()}
	if timer.ListAwaitedStudies != nil {
		notice.AwaitedStudies = timer.ListAwaitedStudies(kind == protocol.PayloadIdleNotice)
	}
	timer.ledger.Submit(kind, wire.Encode(notice))
}
