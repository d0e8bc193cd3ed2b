package deadline

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// The timeout of the recovery phase exceeds each term of the close bound in docs/guarantees.md, so that f validators
// cannot delay a connected quorum until it expires.
const (
	// baseRecoveryTimeout covers the terms that do not grow with f. The largest is the expansion of all masks.
	baseRecoveryTimeout = 10 * time.Minute
	// Each faulty validator can cost four terms as the leader (26 s), its ledger quota, and one wait for a shard,
	// which lasts for 8 updates on a slow link. Counting these for all n validators leaves a factor of 3.
	recoveryTimeoutPerValidator = 30 * time.Second
	updateCountPerValidator     = 8
	// extensionTimeoutCount further timeouts apply while the shard sums appear to be in transit. They must end,
	// because faulty validators can announce sums that they never send.
	extensionTimeoutCount = 3
	// progressTimeout is how long a validator's statement of progress holds. The sender repeats it for as long.
	progressTimeout = time.Minute
	// slowestLinkFactor makes the transfers of the timeout those of a link of 50 kbit/s. Faulty validators can state
	// progress without end, so that statement needs a bound too.
	slowestLinkFactor = 2000
)

// Recovery is the aggregator's view of a round that has closed.
type Recovery interface {
	HasEvidenceOfLoss() bool
	HasEnoughAnnouncedSums() bool
	IsAwaitingHonestSum() bool
	IsAdvancing(timeout time.Duration) bool
}

// computeRecoveryTimeout depends only on the replicated state, so all validators use the same timeout.
func computeRecoveryTimeout(state *round.State) time.Duration {
	return baseRecoveryTimeout + time.Duration(len(state.Committee.Keys))*recoveryTimeoutPerValidator +
		computeTransferTime(state)
}

// computeTransferTime returns the time of the recovery's transfers at 100 Mbit/s.
func computeTransferTime(state *round.State) time.Duration {
	// The repair of one batch transfers the size of one update.
	updateCount := len(state.Batches) + updateCountPerValidator*len(state.Committee.Keys)
	return time.Duration(updateCount) * host.ComputeSlowLinkTime(field.ElementSize*state.Layout.ParameterCount)
}

// ledgerStall detects a ledger that does not finalize the shares and votes that it holds. Heartbeats cannot show that.
// Nor can the height, because a censor finalizes other payloads, and a ledger with nothing to order makes no block.
type ledgerStall struct {
	// isSharePending and isVotePending cover the payloads that were pending at watchedAt.
	isSharePending, isVotePending func() bool
	watchedAt                     time.Time
	total                         time.Duration
}

// update reports whether a payload has been pending for peers.ContactTimeout, and if so adds elapsed to total.
func (stall *ledgerStall) update(ledger Ledger, now time.Time, elapsed time.Duration) (isStalled bool) {
	if now.Sub(stall.watchedAt) < peers.ContactTimeout {
		return false
	}
	if !stall.watchedAt.IsZero() && (stall.isSharePending() || stall.isVotePending()) {
		stall.total += elapsed
		return true
	}
	stall.isSharePending = ledger.WatchPending(protocol.PayloadRecovery)
	stall.isVotePending = ledger.WatchPending(protocol.PayloadResult)
	stall.watchedAt = now
	return false
}

// UpdateFailureNotice asks to end the round as failed once the recovery phase is overdue, but only for a reason that no
// slow link causes: local evidence of a loss, another validator's failure notice, or a pause that a quorum approved.
//
// One notice suffices as a reason, because only one honest validator may have the evidence. A validator that has voted
// for a result joins too, because faulty validators can let some honest ones finish and fewer than a quorum.
//
// With several studies, a pause needs only submit_timeout, which lets most intact rounds finish.
func (timer *Timer) UpdateFailureNotice(recovery Recovery) {
	state := timer.state
	timer.updateProgress(recovery)
	isBlocking := len(state.Membership.Studies) > 0 &&
		timer.host.Now().Sub(timer.createdAt) >= time.Duration(state.Study.Settings.SubmitTimeout)
	if !timer.IsDue() && !isBlocking || timer.submittedKind != 0 {
		return
	}
	if state.Governance.IsPauseApproved() ||
		timer.IsDue() && (recovery.HasEvidenceOfLoss() || timer.shouldJoinFailureNotices(recovery)) {
		timer.submitNotice(protocol.PayloadFailureNotice)
	}
}

// updateProgress records whether the recovery advances at any validator. Only a long one states its progress.
// A new timer assumes progress, because it has not heard all peers yet.
func (timer *Timer) updateProgress(recovery Recovery) {
	state := timer.state
	now := timer.host.Now()
	if now.Sub(timer.createdAt) <= progressTimeout {
		timer.progressAt = now
		return
	}
	isAwaitingSum := recovery.IsAwaitingHonestSum()
	if isAwaitingSum {
		timer.sumAwaitedAt = now
	}
	timer.isAdvancing = isAwaitingSum || recovery.IsAdvancing(progressTimeout)
	if timer.isAdvancing || timer.peers.IsAnyBusy(state.Committee.Keys, state.Domain.Round, timer.phase) {
		timer.progressAt = now
	}
}

// IsRecoveryAdvancing returns the value of peers.Status.IsBusy in the recovery phase.
func (timer *Timer) IsRecoveryAdvancing() bool { return timer.isAdvancing }

// shouldJoinFailureNotices reports whether the ordered notices are a reason for an own one. At most f of them are
// within the fault limit, so they count only once nothing shows that the round waits for slow links.
func (timer *Timer) shouldJoinFailureNotices(recovery Recovery) bool {
	state := timer.state
	noticeCount := state.CountFailureNotices()
	if noticeCount == 0 || noticeCount >= state.Committee.GetThreshold() {
		return noticeCount > 0
	}
	now := timer.host.Now()
	extension := extensionTimeoutCount * computeRecoveryTimeout(state)
	// No faulty validator can cause a wait for an honest sum, so the bounds count from its end.
	waited := min(timer.getUsedGrace(now), now.Sub(timer.sumAwaitedAt))
	if now.Sub(timer.progressAt) < progressTimeout {
		return (waited-extension)/slowestLinkFactor >= computeTransferTime(state)
	}
	return !recovery.HasEnoughAnnouncedSums() || waited >= extension
}

// SubmitLossNotice states, once, that the round, which is in PhaseSubmit, may have closed before a loss of data.
func (timer *Timer) SubmitLossNotice() {
	if timer.submittedKind == 0 {
		timer.submitNotice(protocol.PayloadFailureNotice)
	}
}
