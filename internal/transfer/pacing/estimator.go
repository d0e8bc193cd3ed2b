package pacing

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
)

// journal/pacing.md gives the measurements behind these values.
const (
	// The capacity is a moving average over memoryTime.
	memoryTime = 400 * time.Millisecond
	// After probeCount samples without a queue, the rate exceeds the capacity by half.
	probeCount = 8
	// usedFactor is the fraction of a rate from which a throughput counts as all of it.
	usedFactor = 0.9
	// A queue alone leaves minShare of the highest capacity. Loss-based traffic would otherwise take the link.
	minShare = 0.65
	// floorGain applies in each sample whose queue has outlasted that share.
	floorGain = 1.012
)

// estimator derives the capacity of one direction from its throughput, and varies the rate around it to keep a queue of
// targetQueue. Only a link that holds back data lowers the rate below floor.
type estimator struct {
	targetQueue     time.Duration
	capacity, floor host.Rate
	isMeasured      bool
	// rate applies until expiresAt.
	rate      host.Rate
	expiresAt time.Time
	// emptyCount consecutive samples have used the rate without building a queue.
	emptyCount int
	// shortfall is what the link has held back of floor, in units of memoryTime, at shortThroughputs.
	shortfall        host.Rate
	shortThroughputs []host.Rate
	hasLoweredFloor  bool
}

func newEstimator(targetQueue time.Duration) estimator {
	created := estimator{targetQueue: targetQueue}
	created.setCapacity(host.InitialRate)
	return created
}

func (estimator *estimator) getCapacity() host.Rate { return max(estimator.capacity, estimator.floor) }

func (estimator *estimator) setCapacity(capacity host.Rate) {
	estimator.capacity = capacity
	estimator.floor = minShare * capacity
}

func (estimator *estimator) getRate(now time.Time) host.Rate {
	if now.Before(estimator.expiresAt) {
		return estimator.rate
	}
	return estimator.getCapacity()
}

// addSample spreads the correction of the queue over reactionTime, so that its effect shows before it overshoots.
func (estimator *estimator) addSample(now time.Time, added sample, reactionTime time.Duration) {
	// A lower rate would delay the samples that raise it again by minutes.
	added.throughput = max(added.throughput, MinChunkBytes/host.Rate(sampleTime.Seconds()))
	if estimator.isMeasured && now.Sub(estimator.expiresAt) > time.Minute {
		// The traffic against which floor has risen may have ended.
		estimator.floor = min(estimator.floor, minShare*estimator.getCapacity())
	}
	estimator.updateCapacity(added, added.throughput >= usedFactor*min(estimator.capacity, estimator.getRate(now)))
	gain := 1 + host.Rate(estimator.targetQueue-added.queue)/host.Rate(reactionTime)
	// This term finds a link that has become much faster, and is negligible for the first samples.
	gain += 1 / host.Rate(int(2)<<max(probeCount-estimator.emptyCount, 0))
	estimator.updateFloor(added, gain*estimator.capacity < estimator.floor)
	estimator.rate = max(gain*estimator.capacity, estimator.floor)
	estimator.expiresAt = now.Add(2*reactionTime + added.queue)
}

func (estimator *estimator) updateCapacity(added sample, isRateUsed bool) {
	if !isRateUsed && added.queue <= 2*estimator.targetQueue {
		return // There was too little to send, which says nothing about the link.
	}
	estimator.emptyCount++
	if added.queue >= estimator.targetQueue/2 {
		estimator.emptyCount = 0
	}
	estimator.isMeasured = estimator.isMeasured || added.throughput >= estimator.floor
	// A process that has stalled reads a burst of any rate.
	estimator.capacity += (min(added.throughput, estimator.capacity/minShare) - estimator.capacity) * added.getWeight()
}

func (estimator *estimator) updateFloor(added sample, isAtFloor bool) {
	share := added.throughput / estimator.floor
	estimator.shortfall += (usedFactor - share) * added.getWeight()
	estimator.shortThroughputs = append(estimator.shortThroughputs, added.throughput)
	switch {
	case added.queue <= 2*estimator.targetQueue:
		estimator.shortfall = 0
	case estimator.shortfall > 1:
		estimator.shortfall = 0
		estimator.lowerFloor()
	case isAtFloor && usedFactor*estimator.capacity < estimator.floor && estimator.shortfall < 1-usedFactor:
		// An own queue would drain at a throughput above the rate, so this is jitter or the queue of other traffic.
		estimator.floor *= floorGain
	}
	if estimator.shortfall <= 0 {
		estimator.shortfall = 0
		estimator.shortThroughputs = nil
	}
	if estimator.shortfall == 0 && estimator.emptyCount == 0 {
		// A capacity that lasts only until the other users of the link return must not raise floor much.
		estimator.floor += max(minShare*estimator.capacity-estimator.floor, 0) * added.getWeight() / 2
	}
}

// lowerFloor takes only the first throughput as it is, because losses stall TCP for a second at times.
func (estimator *estimator) lowerFloor() {
	throughputs := estimator.shortThroughputs
	estimator.floor = min(minShare*estimator.floor, slices.Max(throughputs))
	if !estimator.isMeasured {
		estimator.setCapacity((slices.Min(throughputs) + slices.Max(throughputs)) / 2)
	}
	estimator.isMeasured = true
	estimator.hasLoweredFloor = true
}

// assumeSymmetry gives an uplink the floor of its downlink until it falls short of that. The check-ins measure only the
// downlink, and beside another upload only the downlink shows the rate of the link.
func (estimator *estimator) assumeSymmetry(downlink *estimator) {
	if estimator.hasLoweredFloor || !downlink.hasLoweredFloor {
		return
	}
	if !estimator.isMeasured {
		estimator.isMeasured = true
		estimator.setCapacity(downlink.capacity)
	}
	estimator.floor = downlink.floor
}
