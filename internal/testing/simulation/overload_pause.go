package simulation

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// computeOverloadDelay returns by how much G of docs/guarantees.md may have grown in the current upload phase. Slow
// countersignatures pause the second half of the grace period while more than n−q validators announce work, as
// restarted ones do. The validator then adds three times that pause.
func (world *world) computeOverloadDelay() time.Duration {
	if len(world.history.rounds) == 0 {
		return 0
	}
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
	layered := membership.Settings{GracePeriod: settings.GracePeriod, MaskLayerCount: round.opening.MaskLayerCount}
	pauseStart := round.sealedAt + time.Duration(settings.SubmitTimeout) +
		layered.GetUploadGracePeriod(world.getUpdateLength())/2
	return min(4*max(0, round.staggeredUntil-pauseStart), settings.GetMaxOverloadPause())
}

// delayCountersignature sleeps for delay, and records until when the gateway may wait for the workstation.
func (current *participation) delayCountersignature(actor *actor, delay time.Duration) {
	round := actor.history.rounds[current.round-1]
	round.staggeredUntil = max(round.staggeredUntil, actor.Elapsed+delay)
	actor.sleep(delay)
}
