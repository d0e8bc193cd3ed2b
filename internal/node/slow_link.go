package node

import (
	"time"

	"tavora.example/fedledger/internal/node/peers"
)

// maxGatewayRoundTrip is the longest round trip to a quorum with which a validator serves in place of its standby. A
// batch takes several round trips, and must fit the grace period.
const maxGatewayRoundTrip = 2 * time.Second

// slowLinkDetector tracks whether this validator should leave its workstations to its standby.
type slowLinkDetector struct {
	*replica
	// slowSince is zero unless a standby is connected and the round trip exceeds maxGatewayRoundTrip.
	slowSince time.Time
}

// updateSlowLink ignores a slow link without a standby, because an upload to another hospital would cross it too.
func (detector *slowLinkDetector) updateSlowLink(roles *roles) {
	hasStandby := roles != nil &&
		detector.peers.IsConnected(detector.state.Membership.Hospitals[roles.self.GetHospital()].Standby.Key)
	var roundTrip time.Duration
	if hasStandby {
		roundTrip = detector.ledger.MeasureRoundTrip(peers.IdleInterval)
	}
	switch {
	case roundTrip <= maxGatewayRoundTrip:
		detector.slowSince = time.Time{}
	case detector.slowSince.IsZero():
		detector.slowSince = detector.Host.Now()
	}
}

// isLinkSlow waits for several measurements, because a burst of payloads also delays pings.
func (detector *slowLinkDetector) isLinkSlow() bool {
	return !detector.slowSince.IsZero() &&
		detector.Host.Now().Sub(detector.slowSince) > 2*detector.peers.GetContactTimeout()
}
