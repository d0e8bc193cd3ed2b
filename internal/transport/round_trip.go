package transport

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// minLongRoundTrip is the least round trip that the timeouts of a link do not already allow for.
	minLongRoundTrip = time.Second
	// roundTripProbeTimeout is the longest round trip that is measured.
	roundTripProbeTimeout = 10 * time.Second
	// roundTripProbePath is no lane, so its refused upgrade replaces no connection at the peer.
	roundTripProbePath = "/round-trip"
)

// roundTripEstimate holds the round trip of the latest complete handshake with a peer.
type roundTripEstimate struct {
	nanoseconds atomic.Int64
	isProbing   atomic.Bool
}

// get returns 0 for a round trip below minLongRoundTrip.
func (estimate *roundTripEstimate) get() time.Duration {
	if roundTrip := time.Duration(estimate.nanoseconds.Load()); roundTrip >= minLongRoundTrip {
		return min(roundTrip, roundTripProbeTimeout)
	}
	return 0
}

// traceHandshake returns the context of one dial. It records the shorter of the TLS handshake and the upgrade, because
// a retransmission or the end of a partition delays only one of them.
func (estimate *roundTripEstimate) traceHandshake(ctx context.Context) context.Context {
	var startedAt, securedAt atomic.Pointer[time.Time] // net/http calls the hooks on different goroutines.
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { startedAt.Store(new(time.Now())) },
		TLSHandshakeDone:  func(tls.ConnectionState, error) { securedAt.Store(new(time.Now())) },
		GotFirstResponseByte: func() {
			if start, end := startedAt.Load(), securedAt.Load(); start != nil && end != nil {
				estimate.nanoseconds.Store(int64(min(end.Sub(*start), time.Since(*end))))
			}
		},
	})
}

// startRoundTripProbe measures the round trip to a peer that was silent in a dial. The dials go on meanwhile, with
// their short timeout, so the end of a partition is noticed as soon as without the probe.
func (link *link) startRoundTripProbe() {
	estimate := &link.peer.roundTrip
	if !estimate.isProbing.CompareAndSwap(false, true) {
		return
	}
	link.mesh.goroutines.Go(func() {
		defer estimate.isProbing.Store(false)
		timeout := link.mesh.config.TimeoutFactor.Scale(roundTripProbeTimeout)
		connection, _, err := link.dialWithTimeout(link.peer.ctx, roundTripProbePath, timeout)
		if err == nil {
			_ = connection.Close()
		}
	})
}
