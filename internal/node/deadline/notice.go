package deadline

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// UpdateNotice submits the notice once the deadline has passed, no gateway has work in progress or the grace period
// is over, and the certificates known at that moment are finalized. isBusy describes the local gateway.
func (timer *Timer) UpdateNotice(isBusy bool) {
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
	if state := timer.state; !state.IsNobodyMissing() {
		if timer.isCertificatePending == nil {
			isWaiting := timer.updateGracePeriod(isBusy)
			if isWaiting {
				return
			}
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
		timer.host.Now().Sub(timer.createdAt) < time.Duration(max(settings.RoundPeriod, settings.CheckInTimeout))
}

// updateGracePeriod reports whether the notice still waits for work in progress.
func (timer *Timer) updateGracePeriod(isBusy bool) (isWaiting bool) {
	state := timer.state
	gracePeriod := time.Duration(state.Study.Settings.GracePeriod)
	if timer.phase == protocol.PhaseSubmit {
		gracePeriod = state.Study.Settings.GetUploadGracePeriod(state.Layout.ParameterCount)
		gracePeriod += timer.getGraceExtension()
	}
	usedGrace := timer.getUsedGrace(timer.host.Now())
	if timer.phase == protocol.PhaseCheckIn && timer.isGroupPending == nil && usedGrace >= gracePeriod/2 {
		timer.isGroupPending = timer.WatchGroups()
	}
	isBusy = isBusy || !timer.peers.HasRecentQuorum(state.Committee) || timer.isPhaseOpenElsewhere(gracePeriod) ||
		timer.peers.IsAnyBusy(state.ListGatewayKeys(), state.Domain.Round, timer.phase) ||
		timer.awaitsFirstHeartbeat() || timer.awaitsRestartingGateway() || timer.awaitsFailoverToStandby()
	// An outage that began late in the grace period has not paused it yet, but shows as a missing heartbeat.
	isOver := usedGrace >= gracePeriod && timer.peers.HasQuorumWithin(state.Committee, 3*peers.BusyInterval/2)
	return isBusy && !isOver
}

// isPhaseOpenElsewhere reports whether another gateway has yet to state that it is due and has no work. The heartbeat
// that announces a punctual request may still be in transit. A disconnected gateway counts only for gracePeriod after
// an outage, because the links of a quorum may return before its own.
func (timer *Timer) isPhaseOpenElsewhere(gracePeriod time.Duration) bool {
	state := timer.state
	now := timer.host.Now()
	followsOutage := now.Sub(timer.outageAt) < gracePeriod
	for _, key := range state.ListGatewayKeys() {
		status := timer.peers.GetStatus(key)
		isInPhase := status.Round == state.Domain.Round && status.Phase == timer.phase
		// A restarted light gateway states no round until it has verified the opening.
		isStarting := followsOutage && status.Round == 0 && timer.peers.IsConnectedAt(key, now) &&
			state.Committee.FindIndex(key) < 0
		if !isInPhase && !isStarting || !followsOutage && !timer.peers.IsConnectedAt(key, now) {
			continue
		}
		gateway, _ := state.FindGateway(key)
		if status.IsBusy || !status.IsDue && state.CountMissing(gateway.GetHospital()) > 0 {
			return true
		}
	}
	return false
}

// awaitsRestartingGateway reports whether a gateway with a missing workstation was connected when the uploads began,
// or later, and has not stated that it is done. It may have crashed with punctual updates, which its workstations
// repeat after its restart.
func (timer *Timer) awaitsRestartingGateway() bool {
	state := timer.state
	return timer.phase == protocol.PhaseSubmit &&
		slices.ContainsFunc(state.ListGatewayKeys(), func(key identity.PublicKey) bool {
			status := timer.peers.GetStatus(key)
			isInRound := status.Round == state.Domain.Round
			// A restarted light gateway states no round until it has verified the opening, and then check-in until it
			// has the round's events.
			isStarting := status.Round == 0 && state.Committee.FindIndex(key) < 0 ||
				isInRound && status.Phase == protocol.PhaseCheckIn
			isOpen := isInRound && status.Phase == timer.phase && (status.IsBusy || !status.IsDue)
			// dueAt precedes createdAt if this validator has restarted in the grace period.
			wasConnected := timer.peers.IsConnectedAt(key, timer.createdAt) ||
				timer.peers.IsConnectedAt(key, timer.dueAt)
			if !isStarting && !isOpen || !wasConnected {
				return false
			}
			gateway, _ := state.FindGateway(key)
			return state.CountMissing(gateway.GetHospital()) > 0
		})
}

// awaitsFailoverToStandby reports whether a hospital with a missing workstation has a connected standby, and its first
// gateway was connected when the uploads began, or later, and has not stated that it is done. A workstation learns of a
// lost link only during its upload, and up to 7.5 s after the loss, so it may reach the standby after the deadline.
func (timer *Timer) awaitsFailoverToStandby() bool {
	state := timer.state
	return timer.phase == protocol.PhaseSubmit &&
		slices.ContainsFunc(state.ListGatewayKeys(), func(key identity.PublicKey) bool {
			// The last heartbeat may precede this round. A gateway that is further behind has taken no upload.
			status := timer.peers.GetStatus(key)
			if status.Round+1 < state.Domain.Round || !timer.peers.IsConnectedAt(key, timer.createdAt) {
				return false
			}
			isInPhase := status.Round == state.Domain.Round && status.Phase == timer.phase
			isDone := isInPhase && status.IsDue && !status.IsBusy
			gateway, _ := state.FindGateway(key)
			hospital := gateway.GetHospital()
			return !isDone && !gateway.IsStandby() && state.CountMissing(hospital) > 0 &&
				timer.peers.IsConnected(state.GetGatewayKey(hospital.GetStandby()))
		})
}

// awaitsFirstHeartbeat reports, within reconnectionTime of createdAt, whether this process has no status of a gateway
// with a missing workstation. A restarted validator may hear a quorum before that gateway announces its work.
func (timer *Timer) awaitsFirstHeartbeat() bool {
	state := timer.state
	now := timer.host.Now()
	if now.Sub(timer.createdAt) >= timer.peers.ScaleTimeout(reconnectionTime) {
		return false
	}
	for _, key := range state.ListGatewayKeys() {
		gateway, _ := state.FindGateway(key)
		hasStatus := timer.peers.GetStatus(key).Round != 0 || timer.peers.IsConnectedAt(key, now)
		if !hasStatus && state.CountMissing(gateway.GetHospital()) > 0 {
			return true
		}
	}
	return false
}

// pauseGracePeriod stops the grace period without a quorum, because no batch can be certified then, and a gateway
// beyond the partition cannot announce one. Its second half, in which certificates form, also waits until this
// validator has answered the check-in groups of the first. A faulty gateway gains no more than the time to verify its
// limit of groups, and nothing by sending them slowly.
func (timer *Timer) pauseGracePeriod(elapsed time.Duration, isInOutage bool) {
	hasBacklog := timer.isGroupPending != nil && timer.isGroupPending()
	isOverloaded := timer.updateOverload(elapsed)
	if !timer.isPaused && !timer.peers.HasRecentQuorum(timer.state.Committee) {
		// The outage began at the last heartbeats.
		elapsed = min(elapsed+timer.peers.ScaleTimeout(peers.OverdueTimeout), timer.getUsedGrace(timer.updatedAt))
	}
	// Heartbeats go on while a disk stalls, but acknowledgements do not. Unlike overload, that pause has no bound.
	isDiskStalled := timer.ledger.GetSyncAge() > timer.peers.GetContactTimeout()
	timer.isPaused = hasBacklog || isOverloaded || isInOutage || isDiskStalled
	if timer.isPaused {
		timer.gracePause += elapsed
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

// SubmitIdleNotice asks to end a round in which nobody has checked in. It leaves the deadline as it is, because a
// check-in may still be finalized first.
func (timer *Timer) SubmitIdleNotice() {
	if timer.submittedKind == 0 && !timer.state.Investigation.IsOpen() {
		timer.submitNotice(protocol.PayloadIdleNotice)
	}
}

func (timer *Timer) submitNotice(kind protocol.PayloadKind) {
	timer.submittedKind = kind
	notice := protocol.Notice{UnixMillis: timer.host.Now().UnixMilli()}
	if kind == protocol.PayloadDropoutNotice && timer.GetNormLevels != nil {
		notice.NormLevels = timer.GetNormLevels()
	}
	timer.ledger.Submit(kind, wire.Encode(notice))
}
