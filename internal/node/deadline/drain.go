package deadline

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// minSilenceTimeout exceeds the time from a gateway's last heartbeat until its workstations have reached another one.
// The longest case is a lost link, which the gateway reports to them after up to 7.5 s.
const minSilenceTimeout = 2 * peers.ContactTimeout

// A workstation that does not know of its validator's failure needs these times to reach another gateway. In check-in
// it first waits for the silent one. Before an upload its early probes have shown the failure, and a standby is asked
// after 1 s (journal/bug-last-second-request-beside-a-failed-validator.md).
const checkInFailoverTime, minFailoverTime = 5 * time.Second, 1500 * time.Millisecond

// gatewayState is all that decides whether a due phase waits for one gateway.
type gatewayState struct {
	// hasMissingWorkstation is about the gateway's own hospital. mayServeRemote is set for a validator while the
	// hospital of any validator has a missing workstation.
	isSuspended, hasMissingWorkstation, mayServeRemote bool
	// isDrained is the gateway's last statement. isBusy and, in check-in, hasWaitingWorkstations are current ones.
	isDrained, isBusy, hasWaitingWorkstations bool
	// mayHaveLostRequests is set for a gateway that was in service when the phase began, or later.
	mayHaveLostRequests bool
	// restartTimeout is for how long after the deadline its workstations may need it to return or to be replaced.
	restartTimeout time.Duration
	// failoverTime is for how long after the deadline they may need to reach another, however early it has failed.
	failoverTime time.Duration
	// silence is the time since its last heartbeat in service, and waited that since the deadline. Neither includes
	// the pauses of this validator.
	silence, waited       time.Duration
	silenceTimeout, bound time.Duration
}

// isAwaited is the rule that ends a phase. Missing information costs time, up to the bound, and never credit.
func isAwaited(gateway gatewayState) bool {
	switch {
	case gateway.isSuspended, !gateway.hasMissingWorkstation && !gateway.mayServeRemote:
		return false
	case gateway.waited >= gateway.bound:
		return false
	case gateway.isBusy, gateway.hasMissingWorkstation && gateway.hasWaitingWorkstations:
		// This holds out of service too: when the gateway returns, its workstations leave the others at once.
		return true
	case gateway.isDrained:
		return false
	case gateway.silence < gateway.silenceTimeout,
		gateway.hasMissingWorkstation && gateway.waited < gateway.failoverTime:
		return true
	}
	// A workstation notices the failure only with its request, which may be just before the deadline. Its gateway may
	// also be restarting.
	return gateway.hasMissingWorkstation && gateway.mayHaveLostRequests &&
		gateway.waited < gateway.restartTimeout && gateway.silence < 2*gateway.silenceTimeout
}

// ListHolds returns the hospital of each gateway that the last UpdateNotice waited for. The caller must not keep it.
func (timer *Timer) ListHolds() []identity.HospitalIndex { return timer.holds }

// updateHolds applies isAwaited to each gateway. own is the status of this validator.
func (timer *Timer) updateHolds(own peers.Status) {
	state := timer.state
	now := timer.host.Now()
	mayServeRemote := timer.updateRemoteUploads()
	timer.updateFailures()
	silenceTimeout := max(time.Duration(state.Study.Settings.GracePeriod), timer.peers.ScaleTimeout(minSilenceTimeout))
	servedSince := timer.createdAt.Add(-timer.peers.GetContactTimeout())
	isCheckIn := timer.phase == protocol.PhaseCheckIn
	timer.holds = timer.holds[:0]
	for _, key := range state.ListGatewayKeys() {
		gateway, _ := state.FindGateway(key)
		status := timer.peers.GetStatus(key)
		if gateway == timer.Self {
			status = own
		}
		servedAt, silence := timer.peers.GetLastService(key, now)
		isConnected := timer.peers.IsConnectedAt(key, now)
		hospital := &state.Membership.Hospitals[gateway.GetHospital()]
		restartTimeout := silenceTimeout
		if timer.hasGatewayInService(hospital) {
			// The workstations reach the hospital's other gateway after 1 s, so none needs this one to restart.
			restartTimeout = timer.peers.ScaleTimeout(peers.OverdueTimeout)
		}
		if isAwaited(gatewayState{
			isSuspended:            hospital.IsSuspended,
			hasMissingWorkstation:  state.CountMissing(gateway.GetHospital()) > 0,
			mayServeRemote:         mayServeRemote && !state.Committee.IsLightGateway(gateway),
			isDrained:              status.IsDrained(state.Domain.Round, timer.phase),
			isBusy:                 status.IsBusyIn(state.Domain.Round, timer.phase) && isConnected,
			hasWaitingWorkstations: isCheckIn && status.HasWaitingWorkstations && isConnected,
			mayHaveLostRequests:    servedAt.After(servedSince),
			restartTimeout:         restartTimeout,
			failoverTime:           timer.getFailoverTime(gateway),
			silence:                silence,
			waited:                 timer.getUsedGrace(now),
			silenceTimeout:         silenceTimeout,
			bound:                  timer.computeBound(gateway),
		}) {
			timer.holds = append(timer.holds, gateway.GetHospital())
		}
	}
}

// getFailoverTime returns gatewayState.failoverTime.
func (timer *Timer) getFailoverTime(gateway identity.GatewayIndex) time.Duration {
	index, isCheckIn := gateway.GetHospital(), timer.phase == protocol.PhaseCheckIn
	hospital := &timer.state.Membership.Hospitals[index]
	hasOtherGateway := timer.hasGatewayInService(hospital)
	switch {
	case timer.state.GetGatewayKey(gateway) != hospital.Key:
		return 0 // The workstations ask a standby second.
	case isCheckIn && timer.peers.IsConnected(hospital.Key):
		return 0 // The gateway announces its waiting workstations.
	case hasOtherGateway && isCheckIn:
		return timer.peers.ScaleTimeout(minFailoverTime)
	case hasOtherGateway, !timer.state.Committee.HasValidator(index):
		return 0 // After the early probes an upload goes directly to the standby, and a member has no third gateway.
	case isCheckIn:
		return timer.peers.ScaleTimeout(checkInFailoverTime)
	}
	return timer.peers.ScaleTimeout(minFailoverTime)
}

func (timer *Timer) hasGatewayInService(hospital *membership.Hospital) bool {
	now := timer.host.Now()
	keys := []identity.PublicKey{hospital.Key, hospital.Standby.Key}
	return slices.ContainsFunc(keys, func(key identity.PublicKey) bool {
		servedAt, _ := timer.peers.GetLastService(key, now)
		return now.Sub(servedAt) < timer.peers.GetContactTimeout()
	})
}

// updateRemoteUploads reports whether a validator's hospital has a missing workstation, and records the uploads that
// such hospitals without a gateway have to send to others. The record never shrinks, so neither does a bound.
func (timer *Timer) updateRemoteUploads() (isAnyMissing bool) {
	state := timer.state
	for index := range state.Committee.Keys {
		hospital := &state.Membership.Hospitals[index]
		missingCount := state.CountMissing(identity.HospitalIndex(index))
		isAnyMissing = isAnyMissing || missingCount > 0
		if missingCount > 0 && !timer.hasGatewayInService(hospital) {
			timer.remoteUploadCount = max(timer.remoteUploadCount, missingCount)
			timer.remoteSendTime = max(timer.remoteSendTime, timer.bounds.GetRemoteUploadTime(hospital, missingCount))
		}
	}
	return isAnyMissing
}

// updateFailures restarts the bounds when a busy gateway fails after the deadline, because its workstations must repeat
// all that it had not delivered. Liars can imitate that, so the start moves by at most that gateway's own bound
// (journal/bug-second-failure-in-remote-uploads.md).
func (timer *Timer) updateFailures() {
	state := timer.state
	now := timer.host.Now()
	if timer.wasInOutage {
		return
	}
	for _, key := range state.ListGatewayKeys() {
		gateway, _ := state.FindGateway(key)
		hospital := gateway.GetHospital()
		status := timer.peers.GetStatus(key)
		_, silence := timer.peers.GetLastService(key, now)
		switch {
		case state.Membership.Hospitals[hospital].IsSuspended:
		case !status.IsOutOfService && silence < timer.peers.ScaleTimeout(peers.OverdueTimeout):
			timer.wasBusy[gateway] = status.IsBusyIn(state.Domain.Round, timer.phase)
		case timer.wasBusy[gateway]:
			failureTime := min(timer.getUsedGrace(now)-silence, timer.computeInitialBound(gateway))
			if state.Committee.HasValidator(hospital) {
				timer.lastFailureTime = max(timer.lastFailureTime, failureTime)
			} else {
				timer.memberFailureTimes[hospital] = max(timer.memberFailureTimes[hospital], failureTime)
			}
		}
	}
}

func (timer *Timer) computeBound(gateway identity.GatewayIndex) time.Duration {
	bound := timer.computeInitialBound(gateway)
	if hospital := gateway.GetHospital(); !timer.state.Committee.HasValidator(hospital) {
		// A member's workstations use only its gateways, and those take no other hospital's workstations.
		return timer.memberFailureTimes[hospital] + bound
	}
	return timer.lastFailureTime + bound
}

// computeInitialBound returns H.
func (timer *Timer) computeInitialBound(gateway identity.GatewayIndex) time.Duration {
	state := timer.state
	hospital := &state.Membership.Hospitals[gateway.GetHospital()]
	if timer.phase == protocol.PhaseCheckIn {
		return timer.bounds.GetCheckInBound(hospital, state.CountExpected(gateway.GetHospital()))
	}
	bound := timer.bounds.GetUploadBound(hospital)
	if index := gateway.GetHospital(); timer.IsDue() {
		// After a restart, any credit may have been late. The own gateway must not rely on that for its last batch.
		if timer.dueAt.Before(timer.createdAt) && gateway != timer.Self {
			timer.bounds.ObserveDueBound(state.Membership.Hospitals, index, state.CountExpected(index))
		}
		bound = timer.bounds.ObserveDueBound(state.Membership.Hospitals, index, state.CountMissing(index))
	}
	if state.Committee.HasValidator(gateway.GetHospital()) {
		// At most f hospitals spread over the other 2f+1 validators, so none takes more than the largest one has. A
		// standby gets that time too, because its workstations cancel their remote uploads when it returns.
		bound += max(timer.remoteSendTime, timer.bounds.GetRemoteUploadTime(hospital, timer.remoteUploadCount))
	}
	return bound
}

// GetBound implements gateway.Timer.
func (timer *Timer) GetBound() time.Duration { return timer.computeBound(timer.Self) }

// AwaitsRepeatedUploads implements gateway.Timer.
func (timer *Timer) AwaitsRepeatedUploads() bool {
	return timer.phase == protocol.PhaseSubmit && timer.resumption.IsRecent(timer.host.Now(), timer.peers)
}
