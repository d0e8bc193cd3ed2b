package deadline

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// maxShardWorkTime exceeds the time in which an idle validator verifies and syncs a shard, so that a faulty gateway
// cannot pause the grace period with a sequence of shards.
const maxShardWorkTime = time.Second

// updateOverload reports whether local computation has paused the grace period of the uploads for the last elapsed.
// Notices need a quorum, so the phase stays open only while more than n−q validators are overloaded or withhold theirs.
func (timer *Timer) updateOverload(elapsed time.Duration) (isOverloaded bool) {
	state := timer.state
	settings := &state.Study.Settings
	if timer.phase != protocol.PhaseSubmit || timer.overloadPause >= settings.GetMaxOverloadPause() {
		return false
	}
	now := timer.updatedAt
	// The second half is for the transfer of the last batch, and for the hospitals that are slower than a quorum.
	isInSecondHalf := timer.getUsedGrace(now) >= settings.GetUploadGracePeriod(state.Layout.ParameterCount)/2
	isOverloaded = isInSecondHalf && timer.IsGatewayComputing() && timer.isWorkWidespread() ||
		timer.IsVerifyingShardSince(now.Add(-timer.peers.ScaleTimeout(maxShardWorkTime)))
	if isOverloaded {
		timer.overloadPause += elapsed
	}
	return isOverloaded
}

// getGraceExtension returns the time that an overloaded validator adds for the hospitals that are slower still.
func (timer *Timer) getGraceExtension() time.Duration {
	const pauseFactor = 3
	remaining := timer.state.Study.Settings.GetMaxOverloadPause() - timer.overloadPause
	return max(0, min(pauseFactor*timer.overloadPause, remaining))
}

// isWorkWidespread reports whether more than n−q other validators announce work. Otherwise the slow workstations of one
// hospital would hold the phase open whenever faulty validators withhold their notices.
func (timer *Timer) isWorkWidespread() bool {
	state := timer.state
	busyCount := 0
	for _, key := range state.Committee.Keys {
		if timer.peers.IsConnectedAt(key, timer.updatedAt) &&
			timer.peers.GetStatus(key).AnnouncesWork(state.Domain.Round, timer.phase) {
			busyCount++
		}
	}
	return busyCount > len(state.Committee.Keys)-state.Committee.GetQuorum()
}
