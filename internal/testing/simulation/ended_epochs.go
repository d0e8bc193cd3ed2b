package simulation

import (
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/wire"
)

// GenerateGrowthSchedule draws a schedule in which founderCount hospitals admit 2 to 6 more under timed faults, while
// one founder forges histories. That founder and each validator whose disk is lost count toward f.
func GenerateGrowthSchedule(seed uint64, founderCount int) *Schedule {
	schedule := NewSchedule(seed, founderCount)
	random := rand.New(rand.NewPCG(seed, 4))
	schedule.MaxLatency = drawDuration(random, time.Millisecond, 100*time.Millisecond)
	schedule.WorkstationFaultRate = drawElement(random, 0, 0.2)
	schedule.Hospitals[random.IntN(founderCount)].ForgesHistories = true
	for range min(2+random.IntN(5), membership.MaxValidators-founderCount) {
		schedule.AddChange(governance.AddHospital, -1)
	}
	for range random.IntN(6) {
		schedule.Faults = append(schedule.Faults, schedule.drawFault(random))
	}
	if identity.GetFaultLimit(len(schedule.Hospitals)-1) > 1 {
		// The last two epochs both tolerate a lost disk beside the forger.
		target := random.IntN(founderCount)
		schedule.Hospitals[target].MayLoseDisk = true
		schedule.Faults = append(schedule.Faults, Fault{
			Kind: drawElement(random, FaultWipe, FaultRollback), Targets: []int{target},
			Epoch: membership.FirstEpoch + uint64(len(schedule.Changes)), Duration: time.Second,
			Delay: drawDuration(random, time.Millisecond, time.Second),
		})
	}
	return schedule
}

// forgeLog returns a log that all keys of an epoch before knownEpoch sign, in that epoch or in a branch from it. It
// continues all, some or none of the true entries.
func (world *world) forgeLog(knownEpoch uint64) *forgery.Log {
	committee := world.history.committees[world.random.Uint64N(knownEpoch-membership.FirstEpoch)]
	var keys []*identity.PrivateKey
	for _, key := range committee.Keys {
		keys = append(keys, world.validatorsByKey[key][0].key)
	}
	entries := world.history.entries
	entryCount := drawElement(world.random, 0, world.random.IntN(len(entries)), len(entries), len(entries))
	lastEpoch := drawElement(world.random, committee.Epoch, committee.Epoch, knownEpoch, knownEpoch+1)
	return forgery.NewLog(world.genesis, committee, keys, entries[:entryCount]).Branch(lastEpoch)
}

// exaggerateStatus makes the heartbeat of a forger claim a later round, so that its peers ask it for a snapshot.
func (validator *validator) exaggerateStatus(message wire.Message) wire.Message {
	if !validator.hospital.ForgesHistories || message.Kind != wire.KindPeerStatus {
		return message
	}
	status := decode[peers.Status](message.Header)
	status.Round += 2
	return wire.NewMessage(wire.KindPeerStatus, status)
}

// answerWithForgery reports whether the validator has answered message from target with a forged history. It uses only
// epochs whose end target has once known, because nothing can protect target from the others.
func (validator *validator) answerWithForgery(target *validator, message wire.Message) bool {
	world := validator.world
	knownEpoch := membership.FirstEpoch + uint64(len(target.trustStore.Epochs))
	isRequest := message.Kind == wire.KindSnapshotRequest || message.Kind == wire.KindHistoryRequest
	if !validator.hospital.ForgesHistories || !isRequest || knownEpoch == membership.FirstEpoch {
		return false
	}
	answer, _ := world.forgeLog(knownEpoch).AnswerRequest(message)
	world.count("forged histories")
	world.transmit(validator, target.key.GetPublicKey(), answer)
	world.offerForgedOpening(drawElement(world.random, world.workstations...))
	return true
}

// offerForgedOpening requires that target refuses an opening by the keys of an ended epoch, even after a restart.
func (world *world) offerForgedOpening(target *workstation) {
	knownEpoch := target.trust.GetEpoch()
	if knownEpoch == membership.FirstEpoch {
		return
	}
	state, _ := target.trust.MarshalState(0)
	restarted := world.newTrust()
	requireNoError(restarted.RestoreState(state), "restore a workstation's trust")
	world.count("forged openings")
	_, err := restarted.VerifyOpening(world.forgeLog(knownEpoch).ForgeOpening(target.trust.GetLatestRound()+1), 1)
	if err == nil {
		world.fail("%s has verified epoch %d and accepts a forged opening", target.name, knownEpoch)
	}
}
