package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/node/peers"
)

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
