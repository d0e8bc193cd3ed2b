package simulation

import (
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// GenerateStallSchedule draws a schedule in which f validators, the first leader among them, try to hold phases open.
// No timed fault has a duration, so progress is checked throughout.
func GenerateStallSchedule(seed uint64, validatorCount int) *Schedule {
	schedule := NewSchedule(seed, validatorCount)
	random := rand.New(rand.NewPCG(seed, 3))
	schedule.RoundCount = 2
	schedule.MaxLatency = drawDuration(random, time.Millisecond, 100*time.Millisecond)
	schedule.WorkstationFaultRate = drawElement(random, 0, 0.2)
	faultLimit := identity.GetFaultLimit(validatorCount)
	for index := range faultLimit {
		stall := drawElement(random, StallWithheldNotices, StallSpentQuota, StallInvalidPayloads)
		schedule.Hospitals[index].Stall = stall
	}
	honest := schedule.Hospitals[faultLimit:]
	if random.IntN(2) == 0 {
		// Fewer than f+1 honest validators keep running, so their deadline alone ends no phase.
		for index := range honest {
			honest[index].RestartInterval = drawDuration(random, 2*time.Second, 4*time.Second)
		}
	} else if schedule.Hospitals[0].Stall == StallSpentQuota {
		target := faultLimit + random.IntN(len(honest))
		schedule.Faults = []Fault{{Kind: FaultCrash, Round: 2, Phase: protocol.PhaseSubmit, Targets: []int{target}}}
	}
	staggered := &honest[random.IntN(len(honest))]
	staggered.RestartInterval = 0
	staggered.WorkstationCount = 2 + random.IntN(5)
	staggered.CountersignInterval = drawDuration(random, 100*time.Millisecond, 3*time.Second)
	return schedule
}

// getStaggerRank returns the index of the workstation in its hospital, or 0 if that has no CountersignInterval.
func (workstation *workstation) getStaggerRank() (rank int) {
	home := workstation.home
	for _, other := range home.world.workstations[:workstation.id] {
		if other.home == home && home.hospital.CountersignInterval > 0 {
			rank++
		}
	}
	return rank
}

// staggerCountersignature waits for the workstation's turn, and reports whether it then signs. In each draft one more
// workstation is silent, and the others sign one interval apart.
func (current *participation) staggerCountersignature(actor *actor) (isSigning bool) {
	current.draftCount++
	round := actor.history.rounds[current.round-1]
	intervalCount := current.getStaggerRank() - current.draftCount
	if intervalCount <= 0 {
		actor.count("withheld countersignatures")
		round.withheldAt = actor.Elapsed
		current.delayCountersignature(actor, time.Duration(actor.schedule.Settings.GracePeriod))
		return false
	}
	delay := time.Duration(intervalCount) * current.home.hospital.CountersignInterval
	lateness := actor.Elapsed + delay - round.sealedAt - time.Duration(actor.schedule.Settings.SubmitTimeout)
	round.maxLateDelay = max(round.maxLateDelay, min(delay, lateness))
	current.delayCountersignature(actor, delay)
	return true
}
