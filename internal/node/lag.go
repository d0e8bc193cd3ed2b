package node

import "time"

func (node *Node) updateLag() {
	node.updatePhaseLag()
	if node.roles != nil && node.isStandby() {
		node.updateHeightLag()
	}
}

// lag tells since when an honest validator has been ahead of a standby that stays at height. since is zero otherwise.
type lag struct {
	height uint64
	since  time.Time
}

// updateHeightLag detects a standby that hears the validators but gets no block, as when its own messages are lost.
func (node *Node) updateHeightLag() {
	state := node.state
	aheadCount := 0
	for _, key := range state.Committee.Keys {
		if node.peers.GetStatus(key).Height > state.Height {
			aheadCount++
		}
	}
	switch {
	case aheadCount < state.Committee.GetThreshold():
		node.lag = lag{}
	case node.lag.since.IsZero() || node.lag.height != state.Height:
		node.lag = lag{height: state.Height, since: node.Host.Now()}
	}
}

// updatePhaseLag notes since when f+1 validators, and so an honest one, have been beyond this node's phase.
func (node *Node) updatePhaseLag() {
	state := node.state
	aheadCount := 0
	for _, key := range state.Committee.Keys {
		status := node.peers.GetStatus(key)
		if status.Round > state.Domain.Round || status.Round == state.Domain.Round && status.Phase > state.Phase {
			aheadCount++
		}
	}
	switch {
	case aheadCount < state.Committee.GetThreshold():
		node.phaseLagSince = time.Time{}
	case node.phaseLagSince.IsZero():
		node.phaseLagSince = node.Host.Now()
	}
}

// isInEndedPhase reports a node that must send its clients elsewhere, because whatever it accepts comes too late. One
// that lags within the current phase stays ready, since its certificates still earn credit.
func (node *Node) isInEndedPhase() bool {
	return !node.phaseLagSince.IsZero() && node.Host.Now().Sub(node.phaseLagSince) > node.peers.GetContactTimeout()
}
