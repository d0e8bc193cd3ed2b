package pacing

import (
	"time"

	"tavora.example/fedledger/internal/host"
)

// journal/pacing.md gives the measurements behind the constants of this package.
const (
	// The capacity is a moving average over memoryTime.
	memoryTime = 400 * time.Millisecond
	// After idleTime without a sample, the other traffic on the link may have changed.
	idleTime = time.Minute
	// minQueuedWeight, in units of memoryTime, keeps the few samples of a stalled process from lowering a later rate.
	minQueuedWeight = 4
	// usedFactor is the fraction of a rate from which a throughput counts as all of it.
	usedFactor = 0.9
	// minAssumedRate (1 Mbit/s) is the rate that a link is assumed to reach before it has carried anything.
	minAssumedRate host.Rate = 1e6 / 8
)

// estimator derives the capacity of one direction from its throughput, and varies the rate around it to keep a queue of
// targetQueue. That alone would yield the link to any other traffic, so the rate has a floor.
type estimator struct {
	capacity   host.Rate
	floor      floor
	approved   approvedRate
	isMeasured bool
	// queuedSum is the sum of the throughputs with a queue since the last idleTime, and queuedWeight of their weights.
	queuedSum, queuedWeight host.Rate
	// lowestBase is the least base of the floor at those samples.
	lowestBase host.Rate
	// peakThroughput is the highest of all samples, or minAssumedRate.
	peakThroughput host.Rate
	// rate applies until expiresAt.
	rate      host.Rate
	expiresAt time.Time
	// probeGain doubles with each sample that uses the rate without building a queue. It finds a much faster link.
	probeGain host.Rate
	// position bytes had arrived at positionAt. minQueue is the shortest wait of a chunk since then.
	position   int
	positionAt time.Time
	minQueue   time.Duration
	// unsampledGain is the part of capacity that recordPosition has added since the last sample.
	unsampledGain host.Rate
}

func newEstimator() estimator {
	return estimator{capacity: host.InitialRate, floor: newFloor(host.InitialRate), peakThroughput: minAssumedRate}
}

func (estimator *estimator) getCapacity() host.Rate {
	return max(estimator.capacity, estimator.floor.getRate(), estimator.approved.level)
}

func (estimator *estimator) setCapacity(capacity host.Rate) {
	estimator.capacity = capacity
	estimator.floor = newFloor(capacity)
	estimator.isMeasured = true
}

// setApprovedRate also lowers the initial rate, which could leave the estimate far too low for a round
// (journal/trial-of-deadlines.md).
func (estimator *estimator) setApprovedRate(rate host.Rate) {
	if rate == estimator.approved.stated {
		return
	}
	estimator.approved = approvedRate{stated: rate, limit: rate}
	if !estimator.isMeasured && rate > 0 {
		estimator.approved.level = rate
		estimator.capacity = rate
		estimator.unsampledGain = 0
		estimator.floor = newFloor(rate)
	}
}

func (estimator *estimator) getRate(now time.Time) host.Rate {
	if now.Before(estimator.expiresAt) {
		return max(estimator.rate, estimator.approved.level)
	}
	return estimator.getCapacity()
}

// addSample spreads the correction of the queue over reactionTime, so that its effect shows before it overshoots.
func (estimator *estimator) addSample(now time.Time, added sample, reactionTime time.Duration) {
	estimator.peakThroughput = max(estimator.peakThroughput, added.throughput)
	estimator.unsampledGain = 0
	if now.Sub(estimator.expiresAt) > idleTime {
		estimator.floor.surplus = 0 // The other traffic may have ended.
	}
	// Otherwise there was too little to send, which says nothing about the link.
	if added.isQueued() || added.throughput >= usedFactor*min(estimator.capacity, estimator.getRate(now)) {
		estimator.updateCapacity(added)
	}
	estimator.approved.addSample(now, added, estimator.capacity)
	rate := estimator.capacity * (1 + estimator.probeGain + host.Rate(targetQueue-added.queue)/host.Rate(reactionTime))
	if throughput := estimator.floor.addSample(added, rate, estimator.capacity); throughput > 0 {
		if !estimator.isMeasured {
			estimator.setCapacity(throughput)
		}
		estimator.floor.hasFallen = true
	}
	estimator.rate = max(rate, estimator.floor.getRate())
	estimator.expiresAt = now.Add(2*reactionTime + added.queue)
	estimator.approved.assumeLimit(added, estimator.expiresAt)
}

func (estimator *estimator) updateCapacity(added sample) {
	estimator.probeGain = min(2*estimator.probeGain+1.0/512, 0.5)
	if added.queue >= targetQueue/2 {
		estimator.probeGain = 0
	}
	estimator.isMeasured = estimator.isMeasured || added.throughput >= estimator.floor.getRate()
	// A process that has stalled reads a burst of any rate.
	estimator.capacity += (min(added.throughput, estimator.capacity/minShare) - estimator.capacity) * added.getWeight()
	if added.queue >= targetQueue/2 {
		if estimator.queuedWeight == 0 || estimator.floor.base < estimator.lowestBase {
			estimator.lowestBase = estimator.floor.base
		}
		estimator.queuedSum += added.throughput * added.getWeight()
		estimator.queuedWeight += added.getWeight()
	}
}

// forgetIdleGain returns to the mean throughput with a queue once the link is idle. Gateways that share a link each
// gain the rate of those that finish earlier, and would otherwise start the next round at far more than the link.
func (estimator *estimator) forgetIdleGain(now time.Time) {
	if estimator.queuedWeight == 0 || now.Sub(estimator.expiresAt) <= idleTime {
		return
	}
	share := estimator.queuedSum / estimator.queuedWeight
	if estimator.queuedWeight >= minQueuedWeight && share < usedFactor*estimator.capacity {
		estimator.capacity = share
		estimator.unsampledGain = 0
		// The floor loses only its gain, or it would yield more to another upload in each round.
		estimator.floor.base = min(estimator.floor.base, max(minShare*share, estimator.lowestBase))
		estimator.floor.meanCapacity = share
	}
	estimator.queuedSum = 0
	estimator.queuedWeight = 0
}

// recordPosition raises the capacity of a downlink that delivers all of it while too few validators send for a sample.
// Faulty peers cannot deliver more than the link carries. A queue that delays every chunk takes that gain back.
func (estimator *estimator) recordPosition(now time.Time, position int, queue time.Duration) {
	estimator.minQueue = min(estimator.minQueue, queue)
	elapsed := now.Sub(estimator.positionAt)
	if elapsed < memoryTime {
		return
	}
	if now.After(estimator.expiresAt) {
		throughput := min(host.Rate(float64(position-estimator.position)/elapsed.Seconds()), estimator.getCapacity())
		gain := max(throughput*2/(1+usedFactor)-estimator.capacity, 0)
		if estimator.minQueue > targetQueue {
			gain = -min(estimator.unsampledGain, (1-usedFactor)*estimator.capacity)
		}
		estimator.capacity += gain
		estimator.unsampledGain += gain
	}
	estimator.position = position
	estimator.positionAt = now
	estimator.minQueue = queue
}

// assumeSymmetry gives an uplink the floor of its downlink until it falls short of that. The check-ins measure only the
// downlink, and beside another upload only the downlink shows the rate of the link.
func (estimator *estimator) assumeSymmetry(downlink *estimator) {
	if estimator.floor.hasFallen || !downlink.floor.hasFallen {
		return
	}
	if !estimator.isMeasured {
		estimator.setCapacity(downlink.capacity)
		estimator.approved.level = 0
	}
	estimator.floor.base = max(estimator.floor.base, downlink.floor.base)
}
