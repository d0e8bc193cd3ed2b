package pacing

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
)

const (
	// sampleTime is the shortest measurement of a throughput. Jitter of maxQueueTime changes it by a tenth.
	sampleTime = 200 * time.Millisecond
	// maxQueueTime is the growth of a queue that shows an overload. Shallow queues drop packets from about 50 ms.
	maxQueueTime = 20 * time.Millisecond
	// driftDivisor allows two clocks to drift apart by 500 parts per million, the largest slew of NTP.
	driftDivisor = 2000
)

// Arrival records when the stamp of a chunk of the message with Sequence arrived.
type Arrival struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Stamp    Stamp
	// ArrivedAt is in Unix nanoseconds on the receiver's clock.
	ArrivedAt int64
}

// sample is one measurement of a direction of the link.
type sample struct {
	throughput host.Rate
	duration   time.Duration
	// isQueued reports a queue of maxQueueTime throughout the sample.
	isQueued bool
	// isLinkLimited reports that data has arrived more slowly than it was sent, or that the network took no more.
	isLinkLimited bool
}

// path measures the link through the chunks of one validator. The bytes that enter the link between two of them, for
// any peer, also leave it between them. So each path measures the throughput of the whole link, and their median is
// that of an honest one.
type path struct {
	// sizeBytes have passed the link in duration, in the open sample.
	sizeBytes int
	duration  time.Duration
	// lostTime is the part of duration that the chunks fell behind, or in which their sender was blocked.
	lostTime time.Duration
	// A transit time includes the offset between the two clocks. minTransit is the least of the open sample, and
	// baseTransit the least of all.
	minTransit, baseTransit time.Duration
	// recordedAt is zero before the first arrival.
	recordedAt time.Time
	isListed   bool
}

// recordArrival takes the arrival that follows previous on a connection of peer.
func (bucket *bucket) recordArrival(peer *Peer, account *account, previous, arrival Arrival) {
	if !peer.isValidator || bucket.fixedRate != 0 {
		return
	}
	estimator := &bucket.estimator
	measured := &account.path
	now := bucket.link.clock.Now()
	transit := time.Duration(arrival.ArrivedAt - arrival.Stamp.SentAt)
	if !measured.isListed {
		measured.isListed = true
		measured.minTransit = transit
		estimator.paths = append(estimator.paths, measured)
	}
	if measured.recordedAt.IsZero() {
		measured.baseTransit = transit
	}
	measured.minTransit = min(measured.minTransit, transit)
	measured.baseTransit = min(measured.baseTransit+now.Sub(measured.recordedAt)/driftDivisor, transit)
	measured.recordedAt = now
	// The link may have been idle between two messages.
	if arrival.Sequence == previous.Sequence {
		wasComplete := measured.duration >= sampleTime
		measured.sizeBytes += arrival.Stamp.Position - previous.Stamp.Position
		interval := time.Duration(max(arrival.ArrivedAt-previous.ArrivedAt, 0))
		measured.duration += interval
		measured.lostTime += interval
		if arrival.Stamp.Wait != WaitForNetwork {
			measured.lostTime -= time.Duration(arrival.Stamp.SentAt - previous.Stamp.SentAt)
		}
		if !wasComplete && measured.duration >= sampleTime {
			bucket.closeSample()
		}
	}
}

// closeSample does nothing until the paths decide the open sample.
func (bucket *bucket) closeSample() {
	estimator := &bucket.estimator
	median, isDecided := computeMedian(estimator.paths, bucket.link.validatorCount)
	if !isDecided {
		return
	}
	isOverloaded := estimator.addSample(median)
	// A tenth of a slow link would take a minute to drain the backlog, and the link would drop packets meanwhile.
	if isOverloaded {
		for _, active := range bucket.flows {
			active.onOverload()
		}
	}
	// An incomplete path keeps its arrivals. They came closer together, so dropping them would bias the throughput.
	for _, measured := range estimator.paths {
		measured.minTransit = math.MaxInt64
		if measured.duration >= sampleTime {
			*measured = path{baseTransit: measured.baseTransit, recordedAt: measured.recordedAt}
		}
	}
	estimator.paths = slices.DeleteFunc(estimator.paths, func(measured *path) bool { return !measured.isListed })
}

// computeMedian needs q−1 complete paths, which exist whenever the ledger runs. At least half of them are honest, so
// one of the two middle values lies between honest ones. With exactly 2f paths those two must agree.
func computeMedian(paths []*path, validatorCount int) (median sample, isDecided bool) {
	var throughputs []host.Rate
	var durations []time.Duration
	var queuedCount, limitedCount int
	for _, measured := range paths {
		if measured.duration < sampleTime {
			continue
		}
		throughputs = append(throughputs, host.Rate(float64(measured.sizeBytes)/measured.duration.Seconds()))
		durations = append(durations, measured.duration)
		if measured.minTransit-measured.baseTransit > maxQueueTime {
			queuedCount++
		}
		if measured.lostTime.Seconds() > (1-usedFactor)*measured.duration.Seconds() {
			limitedCount++
		}
	}
	count := len(throughputs)
	if count < identity.GetQuorum(validatorCount)-1 {
		return sample{}, false
	}
	slices.Sort(throughputs)
	slices.Sort(durations)
	median = sample{
		throughput: throughputs[count/2], duration: durations[(count-1)/2],
		isQueued: 2*queuedCount > count, isLinkLimited: 2*limitedCount > count,
	}
	isAgreed := throughputs[(count-1)/2] >= usedFactor*median.throughput &&
		2*queuedCount != count && 2*limitedCount != count
	return median, isAgreed || count > 2*identity.GetFaultLimit(validatorCount)
}
