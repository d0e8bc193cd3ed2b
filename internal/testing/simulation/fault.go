package simulation

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// FaultKind names what a Fault does to its targets.
type FaultKind string

// Fault kinds.
const (
	// FaultCrash loses the pending work and a random suffix of the unsynced writes. The target restarts afterwards.
	FaultCrash FaultKind = "crash"
	// FaultWipe and FaultRollback are crashes after which the disk is empty or is an earlier copy.
	FaultWipe     FaultKind = "wipe"
	FaultRollback FaultKind = "rollback"
	// FaultCrashLoop crashes and restarts random targets in quick succession, so also while they recover. A target
	// that may lose its disk does so in a share Rate of the crashes.
	FaultCrashLoop FaultKind = "crash loop"
	// FaultPause holds back all events.
	FaultPause FaultKind = "pause"
	// FaultPartition separates the targets from the others. FaultOneWayPartition drops only what they send.
	FaultPartition       FaultKind = "partition"
	FaultOneWayPartition FaultKind = "one-way partition"
	// FaultInboundPartition drops only what the others send to the targets.
	FaultInboundPartition FaultKind = "inbound partition"
	// FaultIsolation drops the messages between a target machine and its peers, and FaultSendFailure those that it
	// sends. Its clients still reach it.
	FaultIsolation   FaultKind = "isolation"
	FaultSendFailure FaultKind = "send failure"
	// FaultOneWayLinks cuts a share Rate of the links from and to a target, each direction independently.
	FaultOneWayLinks FaultKind = "one-way links"
	// FaultFlappingPartition is a partition whose sides are drawn again every few views.
	FaultFlappingPartition FaultKind = "flapping partition"
	// FaultLoss, FaultDuplication and FaultDelay apply to a share Rate of the messages from or to a target.
	FaultLoss        FaultKind = "loss"
	FaultDuplication FaultKind = "duplication"
	FaultDelay       FaultKind = "delay"
	// FaultSelectiveLoss drops all messages to a target for a share Rate of the message kinds.
	FaultSelectiveLoss FaultKind = "selective loss"
	// FaultSlowJobs delays a share Rate of the workers' jobs, syncs among them.
	FaultSlowJobs FaultKind = "slow jobs"
	// FaultSlowDisk adds Slowdown to each sync of a target, and FaultSlowLink to each message from or to one.
	FaultSlowDisk FaultKind = "slow disk"
	FaultSlowLink FaultKind = "slow link"
)

// maxFaultDelay bounds the delay that a fault adds to a message or a job.
const maxFaultDelay = 4 * time.Second

// Fault starts Delay after the first validator has reached or passed Phase of Round, and lasts for Duration.
// If Epoch is set instead, it starts Delay after the first validator has entered that epoch.
type Fault struct {
	Kind            FaultKind
	Round, Epoch    uint64
	Phase           protocol.Phase
	Delay, Duration time.Duration
	// Targets holds validator indexes. The second instances of twins follow the last hospital.
	Targets []int
	// TargetsLeader replaces Targets with the validator that leads when the fault begins.
	TargetsLeader bool
	Rate          float64
	Slowdown      time.Duration
}

func (fault *Fault) hasTarget(validator *validator) bool {
	return slices.Contains(fault.Targets, validator.index)
}

// milestone orders the phases of all rounds.
type milestone uint64

func newMilestone(round uint64, phase protocol.Phase) milestone {
	return milestone(round<<8 | uint64(phase))
}

func (world *world) triggerFaults(isTriggered func(*Fault) bool) {
	for index := range world.schedule.Faults {
		if fault := &world.schedule.Faults[index]; isTriggered(fault) {
			world.RunAfter(fault.Delay, func() { world.beginFault(index) })
		}
	}
}

// passMilestones starts the faults whose trigger lies after previous and not after reached, and takes backups.
func (world *world) passMilestones(previous, reached milestone) {
	world.triggerFaults(func(fault *Fault) bool {
		trigger := newMilestone(fault.Round, fault.Phase)
		return fault.Epoch == 0 && trigger > previous && trigger <= reached
	})
	for _, validator := range world.listMachines() {
		if validator.hospital.MayLoseDisk {
			validator.backups = append(validator.backups, validator.disk.Clone())
		}
	}
}

func (world *world) beginFault(index int) {
	fault := new(world.schedule.Faults[index])
	if fault.TargetsLeader {
		fault.Targets = []int{world.leader.index}
		world.count("faults of the leader: " + string(fault.Kind))
	}
	world.recordDisturbance(fault)
	world.recordEvent("fault %d begins", index)
	world.count("faults: " + string(fault.Kind))
	world.activeFaults, world.result.FaultStarts[index] = append(world.activeFaults, fault), world.Elapsed
	for _, target := range fault.Targets {
		validator := world.getMachine(target)
		switch fault.Kind {
		case FaultWipe:
			validator.crash()
			validator.disk = memorystore.New()
		case FaultRollback:
			validator.crash()
			validator.rollBackDisk()
		case FaultCrash:
			validator.crash()
		}
	}
	world.RunAfter(fault.Duration, func() { world.endFault(index, fault) })
	if fault.Kind == FaultCrashLoop || fault.Kind == FaultFlappingPartition {
		world.repeatFault(fault)
	}
}

// repeatFault takes the next step of a crash loop or a flapping partition, as long as fault is active.
func (world *world) repeatFault(fault *Fault) {
	if !slices.Contains(world.activeFaults, fault) {
		return
	}
	if fault.Kind == FaultFlappingPartition {
		for _, validator := range world.validators {
			validator.isCutOff = world.random.Float64() < fault.Rate
		}
	} else if validator := world.getMachine(drawElement(world.random, fault.Targets...)); validator.running != nil {
		if validator.crash(); validator.hospital.MayLoseDisk && world.random.Float64() < fault.Rate {
			validator.rollBackDisk()
		}
		validator.start()
	}
	world.RunAfter(drawDuration(world.random, world.schedule.MaxLatency+10*time.Millisecond, time.Second),
		func() { world.repeatFault(fault) })
}

// rollBackDisk restores a random backup. The first is of an almost empty disk.
func (validator *validator) rollBackDisk() {
	validator.disk = drawElement(validator.world.random, validator.backups...).Clone()
	validator.disk.Crash()
}

func (world *world) endFault(index int, fault *Fault) {
	world.recordEvent("fault %d ends", index)
	world.activeFaults = slices.DeleteFunc(world.activeFaults, func(other *Fault) bool { return other == fault })
	world.pendingFaultCount--
	world.progressAt = world.Elapsed
	for _, target := range fault.Targets {
		validator := world.getMachine(target)
		if validator.running == nil && validator.findFault(FaultCrash, FaultWipe, FaultRollback) == nil {
			validator.start()
		}
		if validator.running != nil && validator.findFault(FaultPause) == nil {
			validator.running.resume()
		}
	}
}

// findFault returns an active fault of one of kinds that targets validator, or nil.
func (validator *validator) findFault(kinds ...FaultKind) *Fault {
	for _, fault := range validator.world.activeFaults {
		if slices.Contains(kinds, fault.Kind) && fault.hasTarget(validator) {
			return fault
		}
	}
	return nil
}
