package ledger

import "time"

const (
	// overdueDrainFactor lets a leader keep payloads overdue for one part in this many of the time.
	overdueDrainFactor = 16
	// slowTermDrainTime is the time after which one slow term is forgotten. Faulty validators that slow down every
	// leader can cause one further change of the leader in each such time.
	slowTermDrainTime = 10 * time.Minute
)

// leakyBucket holds a duration that falls with the passing time.
type leakyBucket struct{ emptyAt time.Time }

func (bucket *leakyBucket) getLevel(now time.Time) time.Duration {
	return max(bucket.emptyAt.Sub(now), 0)
}

func (bucket *leakyBucket) addAmount(amount time.Duration, now time.Time) {
	bucket.emptyAt = now.Add(bucket.getLevel(now) + amount)
}

// slownessDetector finds a leader that meets each timeout, but commits much more slowly than the quorum's round trip
// allows. It measures the waits of payloads, so fast steps with other payloads earn the leader nothing.
type slownessDetector struct {
	// overdueTime sums the time of this term, up to checkedAt, in which a payload was overdue.
	overdueTime leakyBucket
	checkedAt   time.Time
	slowTerms   leakyBucket
}

// endTerm counts a term with overdue commits as slow whoever ended it, because one honest suspicion suffices beside
// f faulty ones.
func (detector *slownessDetector) endTerm(hasCommit bool, now time.Time) {
	if hasCommit && detector.overdueTime.getLevel(now) > 0 {
		detector.slowTerms.addAmount(slowTermDrainTime, now)
	}
	*detector = slownessDetector{slowTerms: detector.slowTerms}
}

// getCommitAllowance returns the age from which a payload is overdue. It is at least five round trips, of which a
// payload that just misses a block needs 3.5. It doubles after f+1 slow terms, since one of them had an honest leader.
func (instance *instance) getCommitAllowance(now time.Time) time.Duration {
	level := instance.pacemaker.slowness.slowTerms.getLevel(now)
	slowTermCount := int(level.Round(slowTermDrainTime) / slowTermDrainTime)
	allowance := max(instance.getBaseTimeout()*3/4, 2*instance.getNetworkTimeout())
	// A term that ends before its first commit counts as failed, and not as slow.
	failureExponent := instance.pacemaker.backoff.failureExponent
	return allowance << max(slowTermCount/instance.committee.GetThreshold(), failureExponent)
}

func (instance *instance) checkLeaderSpeed(now time.Time) {
	pacemaker := &instance.pacemaker
	detector := &pacemaker.slowness
	previousCheckedAt := detector.checkedAt
	detector.checkedAt = pacemaker.watermark.reachedAt
	oldest := instance.pool.FindOldest(nil)
	if oldest == nil {
		return
	}
	overdueAt := getLater(oldest.ArrivedAt, pacemaker.termSince).Add(instance.getCommitAllowance(now))
	overdueTime := max(detector.checkedAt.Sub(getLater(overdueAt, previousCheckedAt)), 0)
	detector.overdueTime.addAmount(overdueDrainFactor*overdueTime, now)
	if detector.overdueTime.getLevel(now) >= overdueDrainFactor*commitTimeoutFactor*instance.getBaseTimeout() {
		instance.suspectLeader("slow commits")
	}
}

// checkLeaderRoundTrip replaces a leader whose link alone takes most of the allowance, before further commits
// have waited for it. The pongs of the quorum to the same ping have arrived by now, or count with their age.
func (instance *instance) checkLeaderRoundTrip(roundTrip time.Duration) {
	now := instance.host.Now()
	if roundTrip > instance.getCommitAllowance(now)*2/3 {
		instance.pacemaker.slowness.overdueTime.addAmount(overdueDrainFactor*roundTrip, now) // The term counts as slow.
		instance.suspectLeader("slow link")
	}
}
