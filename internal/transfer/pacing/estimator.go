package pacing

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
)

// journal/pacing.md gives the measurements behind these values.
const (
	// A throughput is remembered for memoryTime of use and for memoryCount samples. Behind a long queue, TCP's slow
	// start takes that many.
	memoryTime  = time.Second
	memoryCount = 4
	// usedFactor is the fraction of the rate from which a throughput counts as all of it. It is also the fraction of
	// the throughput that is used after an overload, so that the queue drains.
	usedFactor = 0.9
	// A rate that is fully used doubles within about doublingTime of its last reduction. It
	// passes the throughput of the overload slowly, after about 5 s.
	doublingTime = 8 * time.Second
	// A queue ends the growth only after minGrowthTime, so that jitter cannot keep a rate low.
	minGrowthTime = 4500 * time.Millisecond
	// A throughput below overloadFactor of the rate comes with a backlog, and with losses that distort the samples. The
	// growth then goes on from fastGrowthTime, at a quarter in each second.
	overloadFactor = 0.8
	fastGrowthTime = 7 * time.Second
	// minRate, of 1 Mbit/s, keeps the samples that raise a rate again from taking minutes.
	minRate host.Rate = 125_000
)

// estimator derives the rate of one direction from its throughput. Only a link that holds back data lowers the rate for
// good. A queue merely ends its growth early, and only as long as that drains the queue. So jitter and the queues of
// other traffic cost nothing while the data still gets through.
type estimator struct {
	rate       host.Rate
	isMeasured bool
	// recent holds the latest samples that the link or the rate limited, oldest first.
	recent []sample
	// growthTime is for how long the rate has been fully used since its last reduction.
	growthTime time.Duration
	// hasDrained reports a sample without a queue since that reduction.
	hasDrained bool
	// paths lists those that have an arrival in the open sample.
	paths []*path
}

func newEstimator() estimator {
	// The initial rate counts as a throughput, so that a short stall of the process does not replace it.
	return estimator{rate: host.InitialRate, recent: []sample{{throughput: host.InitialRate}}}
}

// addSample reports an overload, which has left a backlog in the network.
func (estimator *estimator) addSample(added sample) (isOverloaded bool) {
	estimator.hasDrained = estimator.hasDrained || !added.isQueued
	isRateUsed := added.throughput >= usedFactor*estimator.rate
	if !isRateUsed && !added.isLinkLimited {
		return false // There was too little to send, which says nothing about the link.
	}
	peak := estimator.rememberSample(added)
	switch {
	case peak < usedFactor*estimator.rate:
		isOverloaded = peak < overloadFactor*estimator.rate
		estimator.reduceRate(usedFactor * peak)
		if isOverloaded {
			estimator.growthTime = fastGrowthTime
		}
	case !isRateUsed:
	case added.isQueued && estimator.hasDrained && estimator.growthTime >= minGrowthTime:
		// The queue may be jitter, so it takes back no more than the growth, unless the throughput is lower too.
		reducedRate := estimator.rate * max(1/estimator.computeGain(), usedFactor)
		estimator.reduceRate(min(reducedRate, (1+usedFactor)/2*peak))
	default:
		estimator.raiseRate(min(added.duration, time.Second))
	}
	return isOverloaded
}

// rememberSample returns the highest throughput of the last memoryTime.
func (estimator *estimator) rememberSample(added sample) (peak host.Rate) {
	estimator.recent = append(estimator.recent, added)
	var age time.Duration
	for index, earlier := range slices.Backward(estimator.recent) {
		peak = max(peak, earlier.throughput)
		age += earlier.duration
		if age >= memoryTime && len(estimator.recent)-index >= memoryCount || age >= memoryCount*memoryTime {
			estimator.recent = estimator.recent[index:]
			break
		}
	}
	return peak
}

func (estimator *estimator) reduceRate(rate host.Rate) {
	estimator.rate = max(rate, minRate)
	estimator.growthTime = 0
	estimator.hasDrained = false
	estimator.isMeasured = true
}

// computeGain returns the factor by which the rate has grown since its last reduction.
func (estimator *estimator) computeGain() host.Rate {
	return host.Rate(1 + (math.Exp2(estimator.growthTime.Seconds())-1)/math.Exp2(doublingTime.Seconds()))
}

func (estimator *estimator) raiseRate(duration time.Duration) {
	// Faster growth would overshoot the link by so much that the next reduction starts it again.
	estimator.growthTime = min(estimator.growthTime, fastGrowthTime)
	estimator.rate /= estimator.computeGain()
	estimator.growthTime += duration
	estimator.rate *= estimator.computeGain()
	estimator.isMeasured = true
}
