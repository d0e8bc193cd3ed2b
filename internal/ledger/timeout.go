package ledger

import "time"

const (
	// maxRetryInterval bounds the time from the end of an outage to the next retransmission.
	maxRetryInterval = time.Second
	// localDelayFactor covers the scheduling of the leader, of the voters, and of the leader again.
	localDelayFactor = 3
	// maxLocalDelay keeps one pause of the process from disabling its timeouts.
	maxLocalDelay      = 2 * time.Second
	localDelayHalfLife = 2 * time.Second
	// The limit of the exponent in backoff, and the idle time after which it is outdated.
	maxFailureExponent = 4
	backoffIdleTimeout = 5 * time.Second
)

// decayingPeak is the largest recent sample. It halves in each localDelayHalfLife.
type decayingPeak struct {
	peak      time.Duration
	sampledAt time.Time
}

func (delay *decayingPeak) getValue(now time.Time) time.Duration {
	return delay.peak >> min(max(now.Sub(delay.sampledAt)/localDelayHalfLife, 0), 62)
}

func (delay *decayingPeak) addSample(sample time.Duration, now time.Time) {
	if sample = min(sample, maxLocalDelay); sample >= delay.getValue(now) {
		delay.peak, delay.sampledAt = sample, now
	}
}

// backoff lengthens the timeout when terms fail for lack of time, and not when they fail for lack of a leader.
// No term ends without a quorum, so an outage leaves it unchanged.
type backoff struct {
	// failureExponent rises after f+1 terms in a row without a commit, since one of them had an honest leader.
	failureExponent, failedTermCount int
	// hasCommit describes the current term.
	hasCommit bool
	// longestStep is the longest wait for a step since the last commit of the current term.
	longestStep time.Duration
}

func (backoff *backoff) endTerm(threshold int) {
	if backoff.failedTermCount++; backoff.hasCommit {
		backoff.failedTermCount = 0
	}
	if backoff.failedTermCount >= threshold {
		backoff.failureExponent, backoff.failedTermCount = min(backoff.failureExponent+1, maxFailureExponent), 0
	}
	backoff.hasCommit = false
	backoff.longestStep = 0
}

// recordCommit undoes the doublings of minTimeout that the steps of this commit did not need, with a margin of two.
func (backoff *backoff) recordCommit(minTimeout time.Duration) {
	for backoff.failureExponent > 0 && backoff.longestStep < minTimeout<<backoff.failureExponent/4 {
		backoff.failureExponent--
	}
	backoff.hasCommit = true
	backoff.longestStep = 0
}

// getBaseTimeout returns the configured timeout plus an allowance for the recent delays of this machine's timers.
func (instance *instance) getBaseTimeout() time.Duration {
	return instance.ledger.config.Options.ViewTimeout +
		localDelayFactor*instance.pacemaker.localDelay.getValue(instance.host.Now())
}

// getNetworkTimeout returns the time for the two round trips of a step that needs a fetch, and a quarter more.
func (instance *instance) getNetworkTimeout() time.Duration {
	holdTime := instance.ledger.config.Options.ViewTimeout
	instance.roundTrips.updatePeak(instance.committee.GetQuorum(), instance.host.Now(), holdTime)
	return instance.roundTrips.peak * 5 / 2
}

// getViewTimeout returns the time that the leader has for one step.
func (instance *instance) getViewTimeout() time.Duration {
	configured := instance.ledger.config.Options.ViewTimeout
	afterFailures := configured << instance.pacemaker.backoff.failureExponent
	return instance.getBaseTimeout() - configured + max(afterFailures, instance.getNetworkTimeout())
}
