package failover

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// Attempt is one exchange of an operation with one gateway.
type Attempt struct {
	Gateway   Gateway
	operation *Operation
	deadline  time.Time
	// stallAt is deadline, or an earlier time for an attempt at another hospital.
	stallAt time.Time
	// receiptDeadline is the time that the gateway has stated for the receipt, or zero.
	receiptDeadline time.Time
	// silentSince is zero while the gateway's heartbeats are punctual and report that a quorum hears it.
	silentSince time.Time
	// fetchingUntil is the time for which an own gateway that is fetching a model is not left for another hospital.
	fetchingUntil time.Time
	// hasBodyStarted is set with the first response of a download, which may have many.
	hasBodyStarted bool
	// isOnlyLate is set while a late heartbeat is the only reason for silentSince.
	isOnlyLate bool
	// isStartedAsRepeated is the result of IsRepeatedUpload at the start. isAccepted is set by RecordUploadStart, and
	// isRefused by RequestProof.
	isStartedAsRepeated, isAccepted, isRefused bool
	// isStalled lets another attempt start inside the hospital, and isAbandoned also at another hospital. Advance sets
	// both. The attempt stays open, because it may still succeed.
	isStalled, isAbandoned bool
	// isCommitted is set once a withdrawal would waste a wide-area upload or could not revoke a countersignature.
	isCommitted bool
	// doublingCount is the number of stalled attempts that were open at the start of this one. Each doubles its
	// timeouts, because the ledger itself is then likely to be slow.
	doublingCount int
}

// StartAttempt opens an attempt at gateway. Advance calls it, and so does a driver whose user has chosen the gateway.
func (operation *Operation) StartAttempt(now time.Time, gateway Gateway) *Attempt {
	attempt := &Attempt{Gateway: gateway, operation: operation}
	for _, open := range operation.attempts {
		if open.isStalled {
			attempt.doublingCount++
		}
	}
	attempt.isStartedAsRepeated = attempt.IsRepeatedUpload()
	attempt.startDeadline(now)
	operation.attempts = append(operation.attempts, attempt)
	operation.hasAttempted = true
	operation.getCandidate(gateway).state = candidateInUse
	return attempt
}

// startDeadline gives the gateway three quarters of the rest of the phase. An honest gateway reports its own failure,
// so the deadline only has to leave the next one enough time after a liar.
func (attempt *Attempt) startDeadline(now time.Time) {
	request := attempt.operation.request
	timeout := doubleDuration(request.Timeout, attempt.doublingCount)
	phaseShare := request.PhaseEnd.Sub(now) / 4 * 3
	attempt.deadline = now.Add(max(timeout, phaseShare))
	attempt.stallAt = attempt.deadline
	// A request to an own gateway costs no wide-area traffic, so timeout must not postpone it beyond the phase.
	if phaseShare > 0 && !attempt.IsAtOwnGateway() {
		attempt.stallAt = now.Add(phaseShare)
	}
}

// applyRules applies the two rules of failover: silence, and the deadline.
func (attempt *Attempt) applyRules(now time.Time, output *Output) {
	isSilent := !attempt.silentSince.IsZero()
	// A wide-area upload slows the gateway's own dispersal, and lets a faulty validator order a conflicting batch. So
	// it also waits for the time that the gateway has stated, or for a whole silence timeout.
	abandonAt := slices.MaxFunc([]time.Time{attempt.deadline, attempt.receiptDeadline}, time.Time.Compare)
	// After the end of the phase, the validators wait for an own gateway. Requests to others would add to its overload.
	request := &attempt.operation.request
	if holdEnd := request.PhaseEnd.Add(request.MaxHoldTime); attempt.IsAtOwnGateway() && !attempt.isRefused &&
		abandonAt.After(request.PhaseEnd) && abandonAt.Before(holdEnd) {
		abandonAt = holdEnd
	}
	silenceEnd := attempt.silentSince.Add(attempt.operation.machine.config.SilenceTimeout)
	silenceEnd = slices.MaxFunc([]time.Time{silenceEnd, attempt.fetchingUntil}, time.Time.Compare)
	if isSilent && silenceEnd.Before(abandonAt) {
		abandonAt = silenceEnd
	}
	attempt.isStalled = isSilent && !attempt.mayBePaused() ||
		output.hasPassed(now, attempt.stallAt) || output.hasPassed(now, attempt.deadline)
	attempt.isAbandoned = output.hasPassed(now, abandonAt)
}

// IsAtOwnGateway reports whether the gateway belongs to the workstation's hospital.
func (attempt *Attempt) IsAtOwnGateway() bool {
	return attempt.operation.machine.isOwn(attempt.Gateway)
}

// FollowsStall reports whether a stalled attempt was open at the start of this one.
func (attempt *Attempt) FollowsStall() bool { return attempt.doublingCount > 0 }

// RecordLateHeartbeat reports that the gateway's handshake or heartbeat is late.
func (attempt *Attempt) RecordLateHeartbeat(now time.Time) {
	if attempt.silentSince.IsZero() {
		attempt.silentSince = now
		attempt.isOnlyLate = true
	}
}

// RecordSilence reports a heartbeat, and whether it states that the gateway is not ready.
func (attempt *Attempt) RecordSilence(now time.Time, isSilent bool) {
	attempt.isOnlyLate = false
	switch {
	case isSilent && attempt.silentSince.IsZero():
		attempt.silentSince = now
	case !isSilent && !attempt.silentSince.IsZero():
		if attempt.IsAtOwnGateway() {
			attempt.operation.excuseSplit(now.Sub(attempt.silentSince))
		}
		attempt.silentSince = time.Time{}
		attempt.withdrawSubstitutes(now)
	}
}

// RecordQueueProgress reports that the gateway receives uploads. Until this one is complete, an own gateway then gets
// more time, because an upload to any other would cross the same local network.
func (attempt *Attempt) RecordQueueProgress(now time.Time) {
	request := &attempt.operation.request
	if attempt.IsAtOwnGateway() && attempt.receiptDeadline.IsZero() && now.Before(request.PhaseEnd) {
		attempt.extendDeadline(now, request.Timeout)
	}
}

// RenewTimeout reports that the gateway has proven progress, and gives it Request.Timeout again.
func (attempt *Attempt) RenewTimeout(now time.Time) {
	attempt.extendDeadline(now, attempt.operation.request.Timeout)
}

// RecordUploadStart reports that the gateway has accepted the update.
func (attempt *Attempt) RecordUploadStart(now time.Time) {
	attempt.isAccepted = true
	attempt.operation.isPunctual = true
	attempt.startDeadline(now)
	attempt.allowDelivery(now)
	attempt.withdrawSubstitutes(now)
}

// RecordUploadProgress reports that an upload that began at offset receivedBytes has passed protocol.UploadStepBytes.
// An own gateway that keeps a further step of each connection is not failing, so the next attempt needs no backoff.
// A liar gains one attempt for each step of the update.
func (attempt *Attempt) RecordUploadProgress(receivedBytes int) {
	target := attempt.operation.getCandidate(attempt.Gateway)
	if attempt.IsAtOwnGateway() && receivedBytes >= target.minReceivedBytes {
		target.minReceivedBytes = receivedBytes + protocol.UploadStepBytes
		target.failedAttemptCount = 0
	}
}

// allowDelivery gives an own gateway the time of its batches on the hospital's link, which a second upload would share.
func (attempt *Attempt) allowDelivery(now time.Time) {
	if end := now.Add(attempt.operation.request.DeliveryTime); attempt.IsAtOwnGateway() && end.After(attempt.deadline) {
		attempt.deadline = end
		attempt.stallAt = end
	}
}

// RecordUploadEnd reports the last byte of the update. The gateway has stated that the receipt takes receiptWithin.
func (attempt *Attempt) RecordUploadEnd(now time.Time, receiptWithin time.Duration) {
	attempt.receiptDeadline = now.Add(doubleDuration(receiptWithin, attempt.doublingCount))
	attempt.isCommitted = !attempt.IsAtOwnGateway()
	attempt.allowDelivery(now)
}

// Commit precedes each countersignature. It returns false if the attempt is withdrawn.
func (attempt *Attempt) Commit() bool {
	attempt.isCommitted = true
	return attempt.isOpen()
}

func (attempt *Attempt) isOpen() bool { return slices.Contains(attempt.operation.attempts, attempt) }

// withdrawSubstitutes ends the attempts that have replaced this one, if its gateway is the hospital's own and is back.
// They would occupy the hospital's link, and their small batches would make the ledger reject its large one.
func (attempt *Attempt) withdrawSubstitutes(now time.Time) {
	operation := attempt.operation
	ownIndex := slices.Index(operation.attempts, attempt)
	if ownIndex < 0 || !attempt.IsAtOwnGateway() || !now.Before(attempt.deadline) {
		return
	}
	for index, other := range slices.Clone(operation.attempts) {
		target := operation.getCandidate(other.Gateway)
		isSubstitute := index > ownIndex || !other.IsAtOwnGateway()
		// A faulty gateway that returns again and again must not cancel each upload that replaces it.
		if isSubstitute && !other.isCommitted && !target.hasWithdrawnAttempt {
			target.hasWithdrawnAttempt = true
			target.state = candidateUnknown
			operation.removeAttempt(other)
			operation.withdrawn = append(operation.withdrawn, other)
		}
	}
}

// Finish reports the end of an attempt that got no final refusal.
func (attempt *Attempt) Finish(now time.Time, verdict Verdict) {
	if !attempt.isOpen() {
		return
	}
	if verdict != VerdictSucceeded {
		attempt.setBreaker(verdict == VerdictSilent)
		attempt.recordFailure(now)
		return
	}
	for _, open := range attempt.operation.attempts {
		open.setBreaker(open != attempt && !open.silentSince.IsZero())
	}
	attempt.operation.machine.lastServing = attempt.Gateway
}

// setBreaker closes no circuit breaker for a download, because an own gateway answers one even if it is not ready.
func (attempt *Attempt) setBreaker(isOpen bool) {
	if isOpen || !attempt.operation.request.IsDownload {
		attempt.operation.machine.isBreakerOpen[attempt.Gateway] = isOpen
	}
}

func (operation *Operation) removeAttempt(attempt *Attempt) {
	operation.attempts = slices.DeleteFunc(operation.attempts, func(open *Attempt) bool { return open == attempt })
}

func (attempt *Attempt) recordFailure(now time.Time) {
	operation := attempt.operation
	operation.removeAttempt(attempt)
	failed := operation.getCandidate(attempt.Gateway)
	failed.state = candidateAttemptFailed
	// The first failure may only be the end of an idle connection, so a probe of a local gateway decides at once. After
	// a further one the longest backoff applies, which leaves time to select a remote gateway.
	failed.backoff.retryAt = now
	if failed.failedAttemptCount > 0 {
		failed.backoff.retryAt = now.Add(operation.machine.addJitter(maxBackoff))
	}
	failed.failedAttemptCount++
}

// doubleDuration returns duration times 2^count, or the largest duration if that overflows.
func doubleDuration(duration time.Duration, count int) time.Duration {
	if duration > math.MaxInt64>>count {
		return math.MaxInt64
	}
	return max(0, duration) << count
}
