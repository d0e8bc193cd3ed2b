package deadline

import (
	"time"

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
	if !timer.IsDue() || timer.submittedKind == noticeKind {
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

// updateGracePeriod reports whether the notice still waits for work in progress. The grace period pauses without a
// quorum, because no batch can be certified then, and a gateway beyond the partition cannot announce one.
func (timer *Timer) updateGracePeriod(isBusy bool) (isWaiting bool) {
	state := timer.state
	now := timer.host.Now()
	hasQuorum := timer.peers.HasRecentQuorum(state.Committee)
	hasBacklog := timer.updateBacklog(now)
	if (!hasQuorum || hasBacklog) && !timer.graceUpdatedAt.IsZero() {
		timer.gracePause += now.Sub(timer.graceUpdatedAt)
	}
	timer.graceUpdatedAt = now
	isBusy = isBusy || !hasQuorum || timer.peers.IsAnyBusy(state.ListGatewayKeys(), state.Domain.Round, timer.phase)
	return isBusy && now.Sub(timer.dueAt)-timer.gracePause < time.Duration(state.Membership.Settings.GracePeriod)
}

// updateBacklog reports whether this validator has yet to answer a check-in group that arrived in the first half of the
// grace period. The second half, in which the certificate forms, runs only afterwards. A faulty gateway gains no more
// than the time to verify its budget of groups, and nothing by sending them slowly.
func (timer *Timer) updateBacklog(now time.Time) bool {
	gracePeriod := time.Duration(timer.state.Membership.Settings.GracePeriod)
	isHalfOver := now.Sub(timer.dueAt)-timer.gracePause >= gracePeriod/2
	if timer.isGroupPending == nil && timer.phase == protocol.PhaseCheckIn && isHalfOver {
		timer.isGroupPending = timer.WatchGroups()
	}
	return timer.isGroupPending != nil && timer.isGroupPending()
}

// SubmitIdleNotice asks to end a round in which nobody has checked in. It leaves the deadline as it is, because a
// check-in may still be finalized first.
func (timer *Timer) SubmitIdleNotice() {
	if timer.submittedKind == 0 {
		timer.submitNotice(protocol.PayloadIdleNotice)
	}
}

func (timer *Timer) submitNotice(kind protocol.PayloadKind) {
	timer.submittedKind = kind
	notice := protocol.Notice{UnixMillis: timer.host.Now().UnixMilli()}
	if kind == protocol.PayloadDropoutNotice && timer.GetNormLevel != nil {
		notice.NormLevel = timer.GetNormLevel()
	}
	timer.ledger.Submit(kind, wire.Encode(notice))
}
