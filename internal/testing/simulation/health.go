package simulation

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
)

// This file decides when the conditions "connected quorum" and "healthy hospital" of docs/guarantees.md hold.

const (
	// settleTime is how long after a fault a validator may take to reconnect, catch up and lower its timeouts.
	settleTime = 10 * time.Second
	// never is later than the end of any run, and leaves room to add a bound to it.
	never = time.Duration(math.MaxInt64 / 2)
)

// recordDisturbance takes the validators that fault disables out of the connected quorum, until they have settled.
func (world *world) recordDisturbance(fault *Fault) {
	if fault.isHarmless() {
		world.harmlessSlowdown = max(world.harmlessSlowdown, fault.Slowdown)
		return
	}
	disturbsTargets := true
	if fault.Kind == FaultPartition || fault.Kind == FaultOneWayPartition || fault.Kind == FaultInboundPartition {
		// The larger side stays connected.
		others := slices.DeleteFunc(slices.Clone(world.validators), fault.hasTarget)
		disturbsTargets = 2*len(others) >= len(world.validators)
	}
	for _, machine := range world.listMachines() {
		isDisturbed := fault.hasTarget(machine) == disturbsTargets ||
			fault.hasTarget(machine.getSite()) == disturbsTargets
		if fault.Kind == FaultFlappingPartition || isDisturbed {
			machine.disturbedUntil = max(machine.disturbedUntil, world.Elapsed+fault.Duration+settleTime)
		}
	}
}

// isHarmless reports whether the targets of fault still exchange messages well within the view timeout.
func (fault *Fault) isHarmless() bool {
	const maxHarmlessSlowdown = 150 * time.Millisecond
	isSlowdown := fault.Kind == FaultSlowDisk || fault.Kind == FaultSlowLink
	return fault.Kind == FaultDuplication || isSlowdown && fault.Slowdown <= maxHarmlessSlowdown
}

// getHealthyTime returns since when the machine has been correct and undisturbed. That may be in the future.
func (validator *validator) getHealthyTime() time.Duration {
	if !validator.hospital.isCorrect() || validator.hospital.RestartInterval > 0 {
		return never
	}
	return validator.disturbedUntil
}

// getStartDelay returns how long the founders may wait for proofs of later epochs before they join the ledger.
func (schedule *Schedule) getStartDelay() time.Duration {
	if schedule.getGenesisAge()+maxClockSkew < auditlog.TrustPeriod {
		return 0
	}
	return peers.ContactTimeout + time.Second
}

// getQuorumTime returns since when one quorum of correct validators has been connected.
func (world *world) getQuorumTime() (connectedAt time.Duration) {
	// The validators of the previous epoch certify the current one.
	committees := world.history.committees
	for _, committee := range committees[max(0, len(committees)-2):] {
		var times []time.Duration
		for _, key := range committee.Keys {
			times = append(times, world.validatorsByKey[key][0].getHealthyTime())
		}
		slices.Sort(times)
		connectedAt = max(connectedAt, times[committee.GetQuorum()-1])
	}
	return connectedAt
}

// isHealthySince reports whether the running gateways at site have been in a connected quorum since start.
func (world *world) isHealthySince(site *validator, start time.Duration) bool {
	isDisturbed := func(machine *validator) bool {
		return machine.getSite() == site && !machine.hospital.IsDown && machine.getHealthyTime() > start
	}
	// The heartbeats of a forger state a false round, so no validator waits for its last batch.
	return site.hospital.hasCorrectGateways() && !site.hospital.ForgesHistories &&
		world.schedule.isPermanent(site.index) &&
		world.getQuorumTime() <= start && !slices.ContainsFunc(world.listMachines(), isDisturbed)
}
