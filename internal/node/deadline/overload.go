package deadline

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// computeMaxShardWorkTime exceeds the time in which an idle validator verifies and syncs a shard, so that a faulty
// gateway cannot pause the grace period with a sequence of shards.
func (timer *Timer) computeMaxShardWorkTime() time.Duration {
	const timePerElement = 80 * time.Nanosecond // That is 50 MB/s, the rate of a slow disk.
	return timer.peers.ScaleTimeout(time.Second + time.Duration(timer.state.Layout.GetShardLength())*timePerElement)
}

// measureStarvedTime returns the part of elapsed, the time since the last update, that the run clock has not counted.
func (timer *Timer) measureStarvedTime(elapsed time.Duration) time.Duration {
	previous := timer.starvedTime
	timer.starvedTime = timer.RunClock.GetStarvedTime(timer.updatedAt)
	return min(timer.starvedTime-previous, elapsed) // The first difference includes the earlier phases.
}

// updateOverload reports whether local computation has paused the grace period of the uploads for the last elapsed.
// Notices need a quorum, so the phase stays open only while more than n−q validators are overloaded or withhold theirs.
func (timer *Timer) updateOverload(elapsed time.Duration) (isPaused bool) {
	// After an overload, the pause goes on for extensionFactor times as long, for the hospitals that are slower still.
	const extensionFactor = 3
	state := timer.state
	settings := &state.Study.Settings
	if timer.phase != protocol.PhaseSubmit || timer.overloadPause >= settings.GetMaxOverloadPause() {
		return false
	}
	now := timer.updatedAt
	isLate := timer.getUsedGrace(now) >= time.Duration(settings.GracePeriod)/2+state.GetEvidenceTime()
	switch {
	case isLate && timer.IsGatewayComputing() && timer.isWorkWidespread(),
		timer.IsVerifyingShardSince(now.Add(-timer.computeMaxShardWorkTime())):
		timer.overloadCredit += extensionFactor * elapsed
	case timer.overloadCredit > 0:
		timer.overloadCredit -= elapsed
	default:
		return false
	}
	timer.overloadPause += elapsed
	return true
}

// isWorkWidespread reports whether more than n−q other validators announce work while their own hospitals have missing
// workstations. Otherwise the slow workstations of one hospital, which can upload everywhere, would hold the phase open
// whenever faulty validators withhold their notices.
func (timer *Timer) isWorkWidespread() bool {
	state := timer.state
	busyCount := 0
	for index, key := range state.Committee.Keys {
		if state.CountMissing(identity.HospitalIndex(index)) > 0 && timer.peers.IsConnectedAt(key, timer.updatedAt) &&
			timer.peers.GetStatus(key).AnnouncesWork(state.Domain.Round, timer.phase) {
			busyCount++
		}
	}
	return busyCount > len(state.Committee.Keys)-state.Committee.GetQuorum()
}
