package transfer

import "time"

// maxBackoffFactor bounds the interval of a Backoff, as a multiple of its first one.
const maxBackoffFactor = 8

// Backoff spaces the repetitions of a message that one peer has not answered. At a fixed interval, hundreds of gateways
// would add the most load to the validators when those are slowest (journal/overload-feedback.md).
type Backoff struct {
	// firstSentAt is zero until the first repetition, and again after a disconnection.
	firstSentAt, sentAt time.Time
}

// Advance reports whether to repeat the message at now. The caller calls it once in each interval. The pause is half
// of the time for which the peer has been connected and silent, so a message that a partition has lost is repeated at
// its end.
func (backoff *Backoff) Advance(now time.Time, interval time.Duration, isConnected bool) (isDue bool) {
	if !isConnected {
		*backoff = Backoff{}
		return false
	}
	if backoff.firstSentAt.IsZero() {
		backoff.firstSentAt = now
	}
	isDue = now.Sub(backoff.sentAt) >= min(backoff.sentAt.Sub(backoff.firstSentAt)/2, maxBackoffFactor*interval)
	if isDue {
		backoff.sentAt = now
	}
	return isDue
}
