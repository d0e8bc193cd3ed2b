package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const minCoalitionRoundCount = 3

// GenerateCoalitionSchedule draws a schedule of at least three rounds in which the faulty validators collude, while
// disks, leaders and links are slow or cut in one direction.
func GenerateCoalitionSchedule(seed uint64, validatorCount int) *Schedule {
	const stream = 30
	random := rand.New(rand.NewPCG(seed, stream))
	var schedule *Schedule
	// The usual schedules seldom leave a connected quorum for a whole round, so most of these have few timed faults.
	if random.IntN(4) == 0 {
		schedule = drawElement(random, GenerateSchedule, GenerateStandbySchedule)(seed, validatorCount)
		schedule.uniteFaultyNodes()
	} else {
		schedule = drawCoalition(seed, validatorCount, random)
	}
	schedule.RoundCount = max(schedule.RoundCount, minCoalitionRoundCount)
	for range drawElement(random, 0, 0, 0, 1, 1, 2, 3) {
		schedule.Faults = append(schedule.Faults, schedule.drawPartialFault(random))
	}
	return schedule
}

// GenerateBurstSchedule draws a schedule without timed faults, in which f validators from firstIndex on use every
// tactic that sends only valid messages.
func GenerateBurstSchedule(seed uint64, validatorCount, firstIndex int, distribution Distribution) *Schedule {
	const stream = 32
	schedule := drawCoalition(seed, validatorCount, rand.New(rand.NewPCG(seed, stream)))
	schedule.RoundCount = minCoalitionRoundCount
	schedule.BurstDistribution = distribution
	if distribution == ToQuorum {
		schedule.MaxLatency = 10 * time.Millisecond // Blocks then come faster than a validator fetches their payloads.
	}
	for index := range schedule.Hospitals {
		isColluding := index >= firstIndex && index < firstIndex+identity.GetFaultLimit(validatorCount)
		schedule.Hospitals[index].IsColluding = isColluding
		schedule.Hospitals[index].IsFirewalled = !isColluding
	}
	return schedule
}

// uniteFaultyNodes puts each node that counts as faulty into the coalition, with whatever else it does.
func (schedule *Schedule) uniteFaultyNodes() {
	for index := range schedule.Hospitals {
		for _, machine := range []*Hospital{&schedule.Hospitals[index], schedule.Hospitals[index].Standby} {
			if machine != nil && !machine.isCorrect() {
				machine.IsColluding = true
				machine.IsFirewalled = false
			}
		}
	}
}

func drawCoalition(seed uint64, validatorCount int, random *rand.Rand) *Schedule {
	schedule := NewSchedule(seed, validatorCount)
	schedule.MaxLatency = drawDuration(random, 10*time.Millisecond, 80*time.Millisecond)
	schedule.WorkstationFaultRate = drawElement(random, 0, 0.1, 0.2)
	schedule.UsesClientTimeouts = random.IntN(2) == 0
	schedule.Settings.GracePeriod = membership.Duration(drawElement(random, 3*time.Second, 10*time.Second))
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].WorkstationCount = drawElement(random, 1, 1, 1, 2)
	}
	// Validator 0 is the first leader, and those after it are the next.
	indexes := random.Perm(validatorCount)
	if random.IntN(2) == 0 {
		slices.Sort(indexes)
	}
	faultLimit := identity.GetFaultLimit(validatorCount)
	for _, index := range indexes[:drawElement(random, faultLimit, faultLimit, random.IntN(faultLimit+1))] {
		schedule.Hospitals[index].IsColluding = true
	}
	schedule.drawFirewalls()
	return schedule
}

// drawPartialFault returns a fault that slows validators down, or that disables only one.
func (schedule *Schedule) drawPartialFault(random *rand.Rand) Fault {
	fault := schedule.drawFault(random)
	fault.Kind = drawElement(random, FaultSlowDisk, FaultSlowDisk, FaultSlowLink, FaultSlowLink,
		FaultOneWayPartition, FaultInboundPartition, FaultOneWayLinks, FaultCrash)
	fault.Duration = drawDuration(random, time.Second, time.Minute)
	fault.Slowdown = drawDuration(random, 30*time.Millisecond, 500*time.Millisecond)
	fault.TargetsLeader = random.IntN(2) == 0
	if fault.Kind != FaultSlowDisk {
		fault.Targets = []int{random.IntN(len(schedule.Hospitals))}
	}
	return fault
}
