package pacing

import (
	"slices"

	"tavora.example/fedledger/internal/host"
)

const (
	// A queue alone leaves minShare of the highest lasting capacity.
	minShare = 2.0 / 3
	// floorStep is the change of the floor in one sample.
	floorStep = 0.012
)

// floor is the rate below which no queue lowers that of an estimator. Only a link that holds back data lowers it.
type floor struct {
	// base is minShare of the highest meanCapacity since the floor last fell.
	base, meanCapacity host.Rate
	// surplus has been gained in competition with other traffic.
	surplus   host.Rate
	hasFallen bool
	// shortfall is what the link has held back of the floor, in units of memoryTime, at shortThroughputs.
	shortfall        host.Rate
	shortThroughputs []host.Rate
}

func newFloor(capacity host.Rate) floor {
	return floor{base: minShare * capacity, meanCapacity: capacity}
}

func (floor *floor) getRate() host.Rate { return floor.base + floor.surplus }

// addSample takes the rate that the queue calls for. If the floor falls, it returns the link's throughput, and else 0.
func (floor *floor) addSample(added sample, rate, capacity host.Rate) (throughput host.Rate) {
	floor.meanCapacity += (capacity - floor.meanCapacity) * added.getWeight() / 2
	floor.shortfall += (usedFactor - added.throughput/floor.getRate()) * added.getWeight()
	floor.shortThroughputs = append(floor.shortThroughputs, added.throughput)
	if floor.shortfall <= 0 || !added.isQueued() {
		floor.shortfall = 0
		floor.shortThroughputs = nil
		floor.base = max(floor.base, minShare*floor.meanCapacity-floor.surplus)
	}
	switch {
	case floor.shortfall > 1:
		return floor.lowerRate()
	case added.queue < targetQueue:
		floor.surplus = max(floor.surplus-floorStep*floor.getRate(), 0)
	case added.isQueued() && max(rate, usedFactor*capacity) < floor.getRate() && floor.shortfall < 1-usedFactor:
		// An own queue would drain at a throughput above the floor, so this is jitter or the queue of other traffic.
		floor.surplus += floorStep * floor.getRate()
	}
	return 0
}

// lowerRate keeps up to the highest of shortThroughputs, because losses stall TCP for a second at times.
func (floor *floor) lowerRate() (throughput host.Rate) {
	lowest, highest := slices.Min(floor.shortThroughputs), slices.Max(floor.shortThroughputs)
	*floor = newFloor(min(floor.getRate(), highest/minShare))
	return (lowest + highest) / 2
}
