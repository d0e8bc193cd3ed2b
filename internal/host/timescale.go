package host

import (
	"time"
)

// MaxTimeoutFactor is the largest valid TimeoutFactor.
const MaxTimeoutFactor TimeoutFactor = 100

// slowLinkByteTime is the time of one byte at 100 Mbit/s.
const slowLinkByteTime = 80 * time.Nanosecond

// ComputeSlowLinkTime returns the time that sizeBytes take on the slowest link that timeouts allow for, 100 Mbit/s.
func ComputeSlowLinkTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * slowLinkByteTime
}

// TimeoutFactor multiplies a validator's local timeouts and retry intervals. The zero value acts as 1.
//
// It is for validators that share too few cores, where every spurious timeout adds work to the overload. It affects
// liveness only. Deadlines of rounds and the times in the log stay on the real clock (journal/demo-deadlines.md).
type TimeoutFactor int

// Scale returns duration times the factor.
func (factor TimeoutFactor) Scale(duration time.Duration) time.Duration {
	return duration * time.Duration(max(factor, 1))
}

// WrapHost returns a host whose clock and timers are slower than those of inner by the factor. Its times are
// comparable only with each other, so it suits a component that exports none.
func (factor TimeoutFactor) WrapHost(inner Host) Host {
	if factor <= 1 {
		return inner
	}
	return scaledHost{Host: inner, factor: factor, origin: inner.Now()}
}

type scaledHost struct {
	Host
	factor TimeoutFactor
	origin time.Time
}

func (scaled scaledHost) Now() time.Time {
	return scaled.origin.Add(scaled.Host.Now().Sub(scaled.origin) / time.Duration(scaled.factor))
}

func (scaled scaledHost) After(delay time.Duration, callback func()) (cancel func()) {
	return scaled.Host.After(scaled.factor.Scale(delay), callback)
}
