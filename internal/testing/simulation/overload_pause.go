package simulation

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// computeHoldDelay returns by how much G of docs/guarantees.md may exceed grace_period in the current phase. It leaves
// out the evidence time, which progressTimeout covers.
func (world *world) computeHoldDelay() time.Duration {
	if len(world.history.rounds) == 0 {
		return 0
	}
	_, uploadHold := world.computeHolds()
	layered := membership.Settings{MaskLayerCount: world.history.getCurrentRound().opening.MaskLayerCount}
	return uploadHold - time.Duration(world.schedule.Settings.GracePeriod) + world.computeOverloadDelay() -
		2*maxFaultyColleagueCount*layered.GetEvidenceTime(world.getUpdateLength())
}

// computeOverloadDelay returns by how much G of docs/guarantees.md may have grown in the current upload phase. Slow
// countersignatures pause the second half of the grace period while more than n−q validators announce work, as
// restarted ones do. The validator then adds three times that pause.
func (world *world) computeOverloadDelay() time.Duration {
	round := world.history.getCurrentRound()
	restartingCount := 0
	for _, validator := range world.validators {
		if validator.hospital.RestartInterval > 0 {
			restartingCount++
		}
	}
	if round.roster == nil || round.closedAt > 0 ||
		restartingCount <= round.hospitalCount-identity.GetQuorum(round.hospitalCount) {
		return 0
	}
	settings := &world.schedule.Settings
	layered := membership.Settings{MaskLayerCount: round.opening.MaskLayerCount}
	pauseStart := round.sealedAt + time.Duration(settings.SubmitTimeout) +
		time.Duration(settings.GracePeriod)/2 + layered.GetEvidenceTime(world.getUpdateLength())
	pauseEnd := round.staggeredUntil
	if round.withheldAt > 0 {
		// A gateway waits for a silent workstation four times as long as its slowest colleague has taken.
		deadline := round.sealedAt + time.Duration(settings.SubmitTimeout)
		pauseEnd = max(pauseEnd, max(round.withheldAt, deadline)+4*round.maxLateDelay)
	}
	return min(4*max(0, pauseEnd-pauseStart), settings.GetMaxOverloadPause())
}

// delayCountersignature sleeps for delay, and records until when the gateway may wait for the workstation.
func (current *participation) delayCountersignature(actor *actor, delay time.Duration) {
	round := actor.history.rounds[current.round-1]
	round.staggeredUntil = max(round.staggeredUntil, actor.Elapsed+delay)
	actor.sleep(delay)
}
