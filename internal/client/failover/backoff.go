package failover

import (
	"slices"
	"time"
)

// maxSplitBackoff replaces maxBackoff while the validators have no quorum and an own gateway holds the request.
const maxSplitBackoff = 30 * time.Second

// maxIsolatedCount isolated remote gateways end the hedged search while the own one is not ready either. Beside a
// quorum, fewer than one search in 27 finds as many first, and the probes of an outage then complete it.
const maxIsolatedCount = 3

// backoff spaces retries by delays that double from hedgeDelay to maxBackoff.
type backoff struct {
	retryAt    time.Time
	retryCount int
}

func (machine *Machine) extendBackoff(now time.Time, extended *backoff) {
	delay := min(doubleDuration(hedgeDelay, extended.retryCount), maxBackoff)
	extended.retryAt = now.Add(machine.addJitter(delay))
	extended.retryCount++
}

// addJitter returns between half of delay and delay, so that workstations that failed together do not retry together.
func (machine *Machine) addJitter(delay time.Duration) time.Duration {
	return delay - time.Duration(machine.config.Random.Int64N(int64(delay/2)))
}

func (operation *Operation) extendOutageBackoff(now time.Time) {
	operation.machine.extendBackoff(now, &operation.outageBackoff)
	// The factor keeps the jitter, and makes the delay at most half of the outage so far.
	factor := max(1, int(min(now.Sub(operation.outageStartedAt)/2, maxSplitBackoff)/maxBackoff))
	operation.splitRetryAt = now.Add(time.Duration(factor) * operation.outageBackoff.retryAt.Sub(now))
}

// getOutageRetryTime returns when to probe the next remote gateway. In a split, each probe costs a validator a TLS
// handshake, and those in progress at its end would delay the validators' own. The own gateway's heartbeats report that
// end, so the other gateways matter only if it stays isolated.
func (operation *Operation) getOutageRetryTime() time.Time {
	if operation.isolatedCount > 0 && operation.isHeldByUnreadyGateway() {
		return operation.splitRetryAt
	}
	return operation.outageBackoff.retryAt
}

func (operation *Operation) isHeldByUnreadyGateway() bool {
	return slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open.IsAtOwnGateway() && !open.silentSince.IsZero() && !open.isOnlyLate
	})
}

// excuseSplit takes the duration for which an own gateway was not ready. If no other one was either, the validators'
// timers have paused, so the deadlines move too. Every request would otherwise be repeated elsewhere after the split.
func (operation *Operation) excuseSplit(duration time.Duration) {
	if !operation.isInOutage || operation.isolatedCount == 0 {
		return
	}
	operation.endOutage() // A gateway that alternates gains no more time until another search has failed.
	times := []*time.Time{&operation.request.PhaseEnd}
	for _, open := range operation.attempts {
		if open.IsAtOwnGateway() {
			times = append(times, &open.deadline, &open.stallAt, &open.receiptDeadline)
		}
	}
	for _, moved := range times {
		if !moved.IsZero() {
			*moved = moved.Add(duration)
		}
	}
}
