package failover

import (
	"math"
	"slices"
	"time"
)

// Attempt is one exchange of an operation with one gateway.
type Attempt struct {
	Gateway   Gateway
	operation *Operation
	stallAt   time.Time
	// isStalled is set once stallAt has passed or batch is overdue. Another attempt then starts beside this one.
	isStalled bool
	// doublingCount is the number of stalled attempts that were open at the start of this one. Each doubles its
	// timeouts, because the ledger itself is then likely to be slow.
	doublingCount int
	// batch is nil until the gateway has sent a commitment.
	batch                *committedBatch
	hedge                localHedge
	isOtherBatchCredited bool
	// lateAttempt is the attempt whose late heartbeat has caused this one, or nil.
	lateAttempt *Attempt
}

// StartAttempt opens an attempt at gateway. Advance calls it, and so does a driver whose user has chosen the gateway.
func (operation *Operation) StartAttempt(now time.Time, gateway Gateway) *Attempt {
	attempt := &Attempt{Gateway: gateway, operation: operation}
	for _, open := range operation.attempts {
		if open.isStalled {
			attempt.doublingCount++
		}
	}
	attempt.SetStallTimeout(now, operation.stallTimeout)
	operation.attempts = append(operation.attempts, attempt)
	operation.getCandidate(gateway).state = candidateInUse
	return attempt
}

// IsAtOwnGateway reports whether the gateway belongs to the workstation's hospital.
func (attempt *Attempt) IsAtOwnGateway() bool {
	return attempt.operation.machine.isOwn(attempt.Gateway)
}

// FollowsStall reports whether a stalled attempt was open at the start of this one.
func (attempt *Attempt) FollowsStall() bool { return attempt.doublingCount > 0 }

// SetStallTimeout starts another attempt beside this one, unless this one ends within timeout from now.
func (attempt *Attempt) SetStallTimeout(now time.Time, timeout time.Duration) {
	attempt.stallAt = now.Add(doubleDuration(timeout, attempt.doublingCount))
}

// Finish reports the end of an attempt that got no final refusal.
func (attempt *Attempt) Finish(now time.Time, verdict Verdict) {
	machine := attempt.operation.machine
	machine.recordVerdict(attempt.Gateway, verdict)
	if verdict != VerdictSucceeded {
		attempt.recordFailure(now)
		return
	}
	// The attempt stays among the open ones, so that no other one countersigns before the operation is closed.
	credited := attempt.findCredited()
	machine.lastServing = credited.Gateway
	if credited.batch == nil {
		return
	}
	machine.creditedRound = attempt.operation.round
	if credited.IsAtOwnGateway() {
		machine.ownBatchTime = now.Sub(credited.batch.committedAt)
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
	if failed.hasFailedAttempt {
		failed.backoff.retryAt = now.Add(operation.machine.addJitter(maxBackoff))
	}
	failed.hasFailedAttempt = true
}

// doubleDuration returns duration times 2^count, or the largest duration if that overflows.
func doubleDuration(duration time.Duration, count int) time.Duration {
	if duration > math.MaxInt64>>count {
		return math.MaxInt64
	}
	return max(0, duration) << count
}
