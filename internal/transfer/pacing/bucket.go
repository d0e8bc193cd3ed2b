package pacing

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	// A chunk lasts chunkTime at the rate of its bucket.
	chunkTime = 2 * time.Millisecond
	// MinChunkBytes is half a TLS record. Whole ones overflow the queue of a link of 25 Mbit/s.
	MinChunkBytes = 8 << 10
	// targetQueue keeps the uplink busy while a busy process wakes late. Shallow queues drop packets from about 50 ms.
	targetQueue = 15 * time.Millisecond
	// roundTripTime is how far grants run ahead of the data. A longer round trip delays a burst of transfers once.
	roundTripTime = 50 * time.Millisecond
	// defaultShareDivisor reserves a sixteenth of a full link for wire.PriorityDefault, which includes the ledger's
	// fetches.
	defaultShareDivisor = 16
	// minOrderedBytes is the size from which the memory and the verification of a shard matter.
	minOrderedBytes = 4 << 20

	classCount = int(wire.PriorityUrgent-wire.PrioritySpeculative) + 1
)

// flow is the message that one connection carries in one direction.
type flow struct {
	account  *account
	priority wire.Priority
	// admittedBytes of sizeBytes have been written or granted.
	sizeBytes, admittedBytes int
	// countReadyBytes returns the size of the next admission, or 0 while the flow waits for its peer or its socket.
	countReadyBytes func() int
	onAdmitted      func(sizeBytes int)
	// onOverload, if not nil, withdraws the admitted bytes that have not been sent.
	onOverload func()
	// isOrdered marks a large shard on a downlink.
	isOrdered bool
}

func (active *flow) getClass() int { return int(active.priority - wire.PrioritySpeculative) }

// bucket admits the bytes of one direction: by strict priority, and by start-time fair queueing among the peers.
type bucket struct {
	link      *Link
	estimator estimator
	sampler   sampler
	// fixedRate and maxRate are 0 unless they are configured.
	fixedRate, maxRate host.Rate
	burstTime          time.Duration

	// tokens is in bytes, as of refilledAt. An admission may overdraw it.
	tokens     float64
	refilledAt time.Time
	// debt holds the bytes that used the link without an admission and are not yet paid for.
	debt float64
	// totalBytes counts all admitted bytes and all debt.
	totalBytes int

	flows        []*flow
	virtualTimes [classCount]int
	// defaultDebt is how many bytes higher priorities may take before wire.PriorityDefault has its next turn.
	defaultDebt int
	// isFull reports that a flow above wire.PrioritySpeculative waits for tokens.
	isFull     bool
	isTimerSet bool
	// isExtraTurnDue gives the next turn of a large shard to the one with the fewest bytes left.
	isExtraTurnDue bool
}

func newBucket(link *Link, linkRate, maxRate host.Rate, burstTime time.Duration) *bucket {
	return &bucket{
		link: link, estimator: newEstimator(), fixedRate: host.UsableShare * linkRate, maxRate: maxRate,
		burstTime: burstTime,
	}
}

func (bucket *bucket) getRate() host.Rate {
	return bucket.applyLimits(bucket.estimator.getRate(bucket.refilledAt))
}

func (bucket *bucket) getCapacity() host.Rate {
	return bucket.applyLimits(bucket.estimator.getCapacity())
}

func (bucket *bucket) applyLimits(estimate host.Rate) host.Rate {
	rate := cmp.Or(bucket.fixedRate, estimate)
	return min(rate, cmp.Or(bucket.maxRate, rate))
}

// recordArrival takes the arrival that follows previous on a connection of peer.
func (bucket *bucket) recordArrival(peer *Peer, account *account, previous, arrival Arrival) {
	if !peer.isValidator || bucket.fixedRate != 0 {
		return
	}
	bucket.refillTokens()
	now := bucket.refilledAt
	previousRate := bucket.getRate()
	bucket.sampler.recordArrival(now, &account.path, previous, arrival)
	added, isClosed := bucket.sampler.closeSample(now, bucket.link.validatorCount)
	if !isClosed {
		proven := bucket.sampler.computeProvenThroughput(identity.GetFaultLimit(bucket.link.validatorCount))
		bucket.estimator.peakThroughput = max(bucket.estimator.peakThroughput, proven)
		return
	}
	// Such a queue is that of the receivers, and the low throughput says nothing about the own link.
	if added.isReceiverLimited {
		added.queue = min(added.queue, targetQueue)
	}
	// A change of the rate shows once each validator has had a chunk, and a round trip has passed.
	turnTime := bucket.getCapacity().ComputeTime(bucket.link.validatorCount * bucket.getChunkSize())
	bucket.estimator.addSample(now, added, 2*max(turnTime, sampleTime+roundTripTime))
	for _, active := range bucket.flows {
		// The grants of a rate that was far too high would overflow the link for many seconds.
		if bucket.getRate() < previousRate/2 && active.onOverload != nil {
			active.onOverload()
		}
	}
	bucket.link.uplink.estimator.assumeSymmetry(&bucket.link.downlink.estimator)
}

func (bucket *bucket) countBytes(duration time.Duration) int {
	return int(float64(bucket.getRate()) * duration.Seconds())
}

func (bucket *bucket) getChunkSize() int { return max(bucket.countBytes(chunkTime), MinChunkBytes) }

func (bucket *bucket) refillTokens() {
	now := bucket.link.clock.Now()
	bucket.estimator.forgetIdleGain(now)
	bucket.tokens += float64(bucket.getRate()) * now.Sub(bucket.refilledAt).Seconds()
	bucket.refilledAt = now
	unusedTokens := max(bucket.tokens-float64(bucket.countBytes(bucket.burstTime)), 0)
	bucket.tokens -= unusedTokens
	bucket.debt = max(bucket.debt-unusedTokens, 0)
}

// addDebt keeps a second of debt at most, since no queue on the link holds older bytes.
func (bucket *bucket) addDebt(sizeBytes int) {
	bucket.refillTokens()
	bucket.debt = min(bucket.debt+float64(sizeBytes), float64(bucket.getRate()))
	bucket.totalBytes += sizeBytes
}

func (bucket *bucket) removeFlow(removed *flow) {
	bucket.flows = slices.DeleteFunc(bucket.flows, func(other *flow) bool { return other == removed })
}

// admitFlows admits what the tokens allow, and sets a timer if a flow is left waiting for more.
func (bucket *bucket) admitFlows() {
	bucket.refillTokens()
	next := bucket.selectFlow()
	for next != nil && bucket.tokens >= 0 {
		bucket.admitFlow(next)
		next = bucket.selectFlow()
	}
	bucket.isFull = next != nil && next.priority > wire.PrioritySpeculative
	if next == nil || bucket.isTimerSet {
		return
	}
	bucket.isTimerSet = true
	bucket.link.clock.RunAfter(bucket.getRate().ComputeTime(1-int(bucket.tokens))+1, func() {
		bucket.link.mutex.Lock()
		defer bucket.link.mutex.Unlock()
		bucket.isTimerSet = false
		bucket.admitFlows()
	})
}

func (bucket *bucket) selectFlow() (next *flow) {
	for _, candidate := range bucket.flows {
		if (next == nil || bucket.isBefore(candidate, next)) && candidate.countReadyBytes() > 0 {
			next = candidate
		}
	}
	return next
}

func (bucket *bucket) isBefore(left, right *flow) bool {
	if left.priority == right.priority {
		return bucket.getStartTag(left) < bucket.getStartTag(right)
	}
	if bucket.defaultDebt == 0 && (left.priority == wire.PriorityDefault || right.priority == wire.PriorityDefault) {
		return left.priority == wire.PriorityDefault
	}
	return left.priority > right.priority
}

func (bucket *bucket) getStartTag(active *flow) int {
	return max(active.account.finishTags[active.getClass()], bucket.virtualTimes[active.getClass()])
}

// selectShortestShard returns the large shard of the priority of next that has the fewest bytes left.
func (bucket *bucket) selectShortestShard(next *flow) (shortest *flow) {
	shortest = next
	for _, other := range bucket.flows {
		isShorter := other.sizeBytes-other.admittedBytes < shortest.sizeBytes-shortest.admittedBytes
		if isShorter && other.isOrdered && other.priority == next.priority && other.countReadyBytes() > 0 {
			shortest = other
		}
	}
	return shortest
}

func (bucket *bucket) admitFlow(next *flow) {
	// With every second turn for the shortest one, large shards end one after another, and the incomplete ones hold at
	// most a quarter of all their bytes. A strict order would add the whole wait to the time of a slow sender.
	isExtraTurn := next.isOrdered && bucket.isExtraTurnDue
	if next.isOrdered {
		bucket.isExtraTurnDue = !isExtraTurn
	}
	if isExtraTurn {
		next = bucket.selectShortestShard(next)
	}
	sizeBytes := next.countReadyBytes()
	// Peers can cause debt at will, so it takes half of the rate at most.
	payment := min(bucket.debt, float64(sizeBytes))
	bucket.debt -= payment
	bucket.tokens -= float64(sizeBytes) + payment
	bucket.totalBytes += sizeBytes
	if bucket.isFull {
		bucket.estimator.approved.raiseLevel(bucket.refilledAt, bucket.getRate(), sizeBytes)
	}
	bucket.defaultDebt = max(bucket.defaultDebt-sizeBytes, 0)
	if next.priority == wire.PriorityDefault {
		bucket.defaultDebt = (defaultShareDivisor - 1) * sizeBytes
	}
	if !isExtraTurn {
		startTag := bucket.getStartTag(next)
		bucket.virtualTimes[next.getClass()] = startTag
		next.account.finishTags[next.getClass()] = startTag + sizeBytes
	}
	// Flows of one peer have equal tags, and take turns through their order.
	bucket.removeFlow(next)
	bucket.flows = append(bucket.flows, next)
	next.admittedBytes += sizeBytes
	next.onAdmitted(sizeBytes)
}
