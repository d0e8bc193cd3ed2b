package node

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
)

// lagDetector tracks whether this validator is behind the others.
type lagDetector struct {
	*replica
	phaseLagSince time.Time
}

// updatePhaseLag notes since when f+1 validators, and so an honest one, have been beyond this node's phase.
func (detector *lagDetector) updatePhaseLag() {
	state := detector.state
	isInLaterRound := func(status peers.Status) bool { return status.Round > state.Domain.Round }
	isAhead := func(status peers.Status) bool {
		return isInLaterRound(status) || status.Round == state.Domain.Round && status.Phase > state.Phase
	}
	// A workstation that waits here for a round that has opened must not miss it while this node still counts as ready.
	if detector.peers.IsConfirmed(state.Committee, isInLaterRound) {
		for request := range detector.sessions.IterateRequests {
			if request.IsFromOwnWorkstation() {
				detector.sessions.RecordWaitingWorkstation()
			}
		}
	}
	switch {
	case !detector.peers.IsConfirmed(state.Committee, isAhead):
		detector.phaseLagSince = time.Time{}
	case detector.phaseLagSince.IsZero():
		detector.phaseLagSince = detector.Host.Now()
	}
}

// isInEndedPhase reports a node that must send its clients elsewhere, because whatever it accepts comes too late. One
// that lags within the current phase stays ready, since its certificates still earn credit.
func (detector *lagDetector) isInEndedPhase() bool {
	return !detector.phaseLagSince.IsZero() &&
		detector.Host.Now().Sub(detector.phaseLagSince) > detector.peers.GetContactTimeout()
}

func (node *Node) updateSlowLink() {
	roles := node.roleManager.roles
	var roundTrip time.Duration
	if roles != nil && node.peers.IsConnected(node.state.Membership.Hospitals[roles.self.GetHospital()].Standby.Key) {
		roundTrip = node.ledger.MeasureRoundTrip(peers.IdleInterval)
	}
	node.slowLink.RecordRoundTrip(node.Host.Now(), roundTrip)
}
