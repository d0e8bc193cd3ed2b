package deadline

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// maxUpdateInterval is twice the node's tick. A longer time between updates means that the process did not run.
	maxUpdateInterval = 500 * time.Millisecond
	// maxUndetectedPause bounds the time for which an honest peer's timer runs in an outage before it pauses.
	maxUndetectedPause = 2 * peers.ContactTimeout
	// reconnectionTime is the least time for which a restarted validator's timer runs. If the quorum needs that
	// validator, its workstations can therefore reconnect even after an outage that was too short to be detected.
	reconnectionTime = 1500 * time.Millisecond
)

// isSuspension reports whether elapsed, the time between two updates, means that the process did not run. Its peer
// table cannot show that, because buffered heartbeats are dated at their receipt.
func (timer *Timer) isSuspension(elapsed time.Duration) bool {
	return elapsed > max(maxUpdateInterval, timer.peers.ScaleTimeout(maxUpdateInterval))
}

// isInOutage reports whether this validator may have lacked a quorum during elapsed, the time since the last update.
func (timer *Timer) isInOutage(elapsed time.Duration) bool {
	committee := timer.state.Committee
	return timer.isSuspension(elapsed) || !timer.peers.HasRecentQuorum(committee) ||
		!timer.peers.IsHeardByQuorum(committee)
}

// excuseSilence keeps an outage from counting as the silence of the gateways, whose links may return after a quorum's.
func (timer *Timer) excuseSilence(elapsed, starved time.Duration, isInOutage bool) {
	if isInOutage && !timer.wasInOutage && !timer.peers.HasRecentQuorum(timer.state.Committee) {
		elapsed += timer.peers.ScaleTimeout(peers.OverdueTimeout) // The outage began at the last heartbeats.
	}
	if isInOutage {
		timer.peers.ExcuseSilence(elapsed)
	} else {
		timer.peers.ExcuseSilence(starved) // The failover of a silent gateway's workstations needs this process too.
	}
	timer.wasInOutage = isInOutage
}

// pauseDeadline moves the window by the time in which there was no quorum, the process did not run or the ledger was
// stalled. elapsed is the time since the last update.
func (timer *Timer) pauseDeadline(now time.Time, elapsed time.Duration) {
	committee := timer.state.Committee
	isStalled := timer.phase == protocol.PhaseRecovery && timer.stall.update(timer.ledger, now, elapsed)
	isPaused := isStalled || !timer.peers.HasEchoQuorum(committee)
	var pause time.Duration
	if timer.isPaused || isPaused || timer.isSuspension(elapsed) {
		pause = elapsed
		timer.chargedAt = timer.chargedAt.Add(elapsed)
	}
	if !timer.isPaused && isPaused {
		// Each cause is detected only ContactTimeout after it began, and a failure to send after twice that.
		detectionTime := timer.peers.GetContactTimeout()
		if !isStalled && timer.peers.HasQuorum(committee) {
			detectionTime *= 2
		}
		pause = min(pause+detectionTime, now.Sub(timer.startedAt))
	}
	timer.moveWindow(pause)
	if timer.hasRun {
		timer.totalPause += pause
	}
	timer.hasRun = timer.hasRun || !isPaused
	timer.isPaused = isPaused
}
