package failover

import "time"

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
