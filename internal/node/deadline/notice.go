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
			isBusy = isBusy || timer.peers.IsAnyBusy(state.Committee, state.Domain.Round, timer.phase)
			if isBusy && timer.host.Now().Sub(timer.dueAt) < time.Duration(state.Membership.Settings.GracePeriod) {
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
