package pacing

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
)

const (
	// sampleTime is the shortest measurement of a throughput.
	sampleTime    = 70 * time.Millisecond
	minProvenTime = 4 * sampleTime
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
	// queue is the delay that lasted throughout the sample.
	queue time.Duration
	// isReceiverLimited reports that three quarters of the paths of an uplink have waited for their receivers.
	isReceiverLimited bool
}

func (added sample) isQueued() bool { return added.queue > 2*targetQueue }

func (added sample) getWeight() host.Rate {
	return min(host.Rate(added.duration)/host.Rate(memoryTime), 1)
}

// path measures the link through the chunks of one validator. The bytes that enter the link between two of them, for
// any peer, also leave it between them. So each path measures the throughput of the whole link.
type path struct {
	// sizeBytes have passed the link in duration, between chunks of the open sample.
	sizeBytes int
	duration  time.Duration
	// Of the grantCount grants in the open sample, awaitedCount had waited for the receiver alone.
	grantCount, awaitedCount int
	queueMeter
}

// queueMeter measures how long the chunks of one peer wait in queues.
type queueMeter struct {
	// baseTransit is the least transit time. It includes the offset between the two clocks.
	baseTransit, queue time.Duration
	// recordedAt is zero before the first arrival.
	recordedAt time.Time
}

func (measured *path) getThroughput() host.Rate {
	return host.Rate(float64(measured.sizeBytes) / measured.duration.Seconds())
}

func (meter *queueMeter) recordTransit(now time.Time, arrival Arrival) {
	transit := time.Duration(arrival.ArrivedAt - arrival.Stamp.SentAt)
	if meter.recordedAt.IsZero() {
		meter.baseTransit = transit
	}
	meter.baseTransit = min(meter.baseTransit+now.Sub(meter.recordedAt)/driftDivisor, transit)
	meter.queue = max(transit-meter.baseTransit, 0)
	meter.recordedAt = now
}

// sampler combines the paths of one direction, so that f of them cannot move a sample.
type sampler struct {
	// paths lists those with an interval since openedAt.
	paths    []*path
	openedAt time.Time
}

// recordArrival takes the arrival that follows previous on a connection of measured.
func (sampler *sampler) recordArrival(now time.Time, measured *path, previous, arrival Arrival) {
	measured.recordTransit(now, arrival)
	if arrival.Sequence != previous.Sequence {
		return // The link may have been idle between two messages.
	}
	if measured.duration == 0 {
		sampler.paths = append(sampler.paths, measured)
	}
	measured.sizeBytes += arrival.Stamp.Position - previous.Stamp.Position
	// Forged times must not wrap duration to 0, which would list the path again.
	interval := min(max(time.Duration(arrival.ArrivedAt-previous.ArrivedAt), 1), time.Hour)
	measured.duration = min(measured.duration+interval, time.Hour)
}

// closeSample waits for q−1 paths, which exist whenever the ledger runs.
func (sampler *sampler) closeSample(now time.Time, validatorCount int) (closed sample, isClosed bool) {
	if len(sampler.paths) < max(identity.GetQuorum(validatorCount)-1, 1) || now.Sub(sampler.openedAt) < sampleTime {
		return sample{}, false
	}
	closed, isClosed = computeMedian(sampler.paths, identity.GetFaultLimit(validatorCount))
	if !isClosed {
		return sample{}, false
	}
	for _, measured := range sampler.paths {
		*measured = path{queueMeter: measured.queueMeter}
	}
	sampler.paths = sampler.paths[:0]
	sampler.openedAt = now
	return closed, true
}

// computeProvenThroughput returns the throughput that more than faultLimit paths of the open sample have reached for
// minProvenTime, or 0. A relayed gateway may never have the paths that close a sample.
func (sampler *sampler) computeProvenThroughput(faultLimit int) host.Rate {
	var throughputs []host.Rate
	for _, measured := range sampler.paths {
		if measured.duration >= minProvenTime {
			throughputs = append(throughputs, measured.getThroughput())
		}
	}
	if len(throughputs) <= faultLimit {
		return 0
	}
	slices.Sort(throughputs)
	return throughputs[len(throughputs)-1-faultLimit]
}

// computeMedian needs more than faultLimit paths. The median of more than twice that lies between honest values.
// With fewer, the values that remain without faultLimit from either end enclose an honest one, and must agree.
func computeMedian(paths []*path, faultLimit int) (median sample, isDecided bool) {
	var throughputs []host.Rate
	var durations, queues []time.Duration
	limitedCount := 0
	for _, measured := range paths {
		throughputs = append(throughputs, measured.getThroughput())
		durations = append(durations, measured.duration)
		queues = append(queues, measured.queue)
		if 2*measured.awaitedCount > measured.grantCount {
			limitedCount++
		}
	}
	slices.Sort(throughputs)
	slices.Sort(durations)
	slices.Sort(queues)
	lower, upper := len(paths)-1-faultLimit, faultLimit
	isDecided = throughputs[lower] >= usedFactor*throughputs[upper] && durations[lower] >= durations[upper]/2 &&
		queues[lower] >= queues[upper]/2-targetQueue
	middle := len(paths) / 2
	// A queue delays all paths, and a busy receiver only its own. Faulty ones can hide no more than targetQueue.
	queue := max(queues[middle/4], queues[middle]-targetQueue)
	// A lower rate would delay the samples that raise it again by minutes.
	throughput := max(throughputs[middle], MinChunkBytes/host.Rate(sampleTime.Seconds()))
	median = sample{throughput: throughput, duration: durations[middle], queue: queue}
	median.isReceiverLimited = 4*limitedCount >= 3*len(paths)
	return median, isDecided
}
