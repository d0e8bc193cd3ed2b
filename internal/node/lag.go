package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/node/peers"
)

// lagDetector tracks whether this validator is behind the others, and whether its workstations wait because of that.
type lagDetector struct {
	*replica
	phaseLagSince time.Time
	// workstationRefusedAt is when a workstation of the own hospital last found this node not ready.
	workstationRefusedAt time.Time
}

// updatePhaseLag notes since when f+1 validators, and so an honest one, have been beyond this node's phase.
func (detector *lagDetector) updatePhaseLag(waiting sessionList) {
	state := detector.state
	isInLaterRound := func(status peers.Status) bool { return status.Round > state.Domain.Round }
	isAhead := func(status peers.Status) bool {
		return isInLaterRound(status) || status.Round == state.Domain.Round && status.Phase > state.Phase
	}
	// A workstation that waits here for a round that has opened must not miss it while this node still counts as ready.
	if detector.peers.IsConfirmed(state.Committee, isInLaterRound) &&
		slices.ContainsFunc(waiting, (*Session).isOwnWorkstation) {
		detector.recordWaitingWorkstation()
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

func (detector *lagDetector) recordWaitingWorkstation() {
	detector.workstationRefusedAt = detector.Host.Now()
}

func (detector *lagDetector) hasWaitingWorkstations() bool {
	// The contact timeout covers a workstation's longest backoff, and its requests up to the check-in.
	return detector.Host.Now().Sub(detector.workstationRefusedAt) < detector.peers.GetContactTimeout()
}
