package core

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
)

// maxGatewayRoundTrip is the longest round trip to a quorum with which a gateway serves in place of its standby. A
// batch takes several round trips, and must fit the grace period.
const maxGatewayRoundTrip = 2 * time.Second

// SlowLinkDetector tracks whether a validator or a member's gateway should leave its workstations to its standby.
type SlowLinkDetector struct {
	// slowSince is zero unless a standby is connected and the round trip exceeds maxGatewayRoundTrip.
	slowSince time.Time
}

// RecordRoundTrip takes the round trip to a quorum. roundTrip must be 0 without a standby, because an upload to another
// hospital would cross the slow link too.
func (detector *SlowLinkDetector) RecordRoundTrip(now time.Time, roundTrip time.Duration) {
	switch {
	case roundTrip <= maxGatewayRoundTrip:
		detector.slowSince = time.Time{}
	case detector.slowSince.IsZero():
		detector.slowSince = now
	}
}

// IsLinkSlow waits for several measurements, because a burst of payloads also delays pings.
func (detector *SlowLinkDetector) IsLinkSlow(now time.Time, table *peers.Table) bool {
	return !detector.slowSince.IsZero() && now.Sub(detector.slowSince) > 2*table.GetContactTimeout()
}
