package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/node/peers"
)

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
	isAhead := func(status peers.Status) bool { return status.Height > state.Height }
	switch {
	case !node.peers.IsConfirmed(state.Committee, isAhead):
		node.lag = lag{}
	case node.lag.since.IsZero() || node.lag.height != state.Height:
		node.lag = lag{height: state.Height, since: node.Host.Now()}
	}
}

// updatePhaseLag notes since when f+1 validators, and so an honest one, have been beyond this node's phase.
func (node *Node) updatePhaseLag() {
	state := node.state
	isInLaterRound := func(status peers.Status) bool { return status.Round > state.Domain.Round }
	isAhead := func(status peers.Status) bool {
		return isInLaterRound(status) || status.Round == state.Domain.Round && status.Phase > state.Phase
	}
	// A workstation that waits here for a round that has opened must not miss it while this node still counts as ready.
	if node.peers.IsConfirmed(state.Committee, isInLaterRound) &&
		slices.ContainsFunc(node.waiting, (*Session).isOwnWorkstation) {
		node.workstationRefusedAt = node.Host.Now()
	}
	switch {
	case !node.peers.IsConfirmed(state.Committee, isAhead):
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
