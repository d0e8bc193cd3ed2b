package failover

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
)

// Once a batch is countersigned, an honest gateway needs only to disperse it and to have it finalized. These constants
// bound that wait, whatever the phase's length and the time that the gateway stated. journal/overdue-batches.md has
// the alternatives.
const (
	// A batch is overdue after minBatchTimeout, and after overdueFactor times the median of all gateways.
	minBatchTimeout = 2 * time.Second
	overdueFactor   = 3
	// The members of an overdue batch start their uploads at intervals that suit a link of fastLinkBytesPerSecond, and
	// end them uploadLeadTime before they may countersign. That is less than a gateway's countersign timeout.
	fastLinkBytesPerSecond = 125_000_000
	uploadLeadTime         = 2 * time.Second
	// dispersalFactor is the size of a batch's shards over that of an update.
	dispersalFactor = 3
	// The next request for the median follows after at most 1/pollIntervalDivisor of the time since the commitment.
	pollIntervalDivisor = 4
)

// Batch describes the batch that a workstation is about to countersign.
type Batch struct {
	GracePeriod     time.Duration
	UpdateSizeBytes int
	// Members is that of the gateway's commitment, and Workstation the ID of this one among them.
	Members     []protocol.BatchMember
	Workstation uint32
}

// committedBatch is a batch whose receipt an attempt awaits.
type committedBatch struct {
	committedAt time.Time
	// exclusiveUntil is the earliest countersignature at another hospital. Until then no batch of a faulty gateway can
	// be finalized first, and so make the ledger reject that of an honest one on a slow link.
	exclusiveUntil time.Time
	nextPollAt     time.Time
	// localProbeAt is when the spare is first asked for the median. It is zero at another hospital.
	localProbeAt time.Time
	// statusSources holds the gateways that have been asked for the median, in order.
	statusSources []Gateway
}

// RecordCommitment starts the wait for the receipt of batch. Further commitments do not restart it, or a gateway could
// hold the update by rebuilding its batch.
func (attempt *Attempt) RecordCommitment(now time.Time, batch Batch) {
	if attempt.batch != nil {
		return
	}
	dispersalTime := host.ComputeSlowLinkTime(dispersalFactor * batch.UpdateSizeBytes)
	exclusiveTime := max(batch.GracePeriod, addMargin(dispersalTime))
	// The members are staggered, so that few have started another upload when a slow link delivers the batch after all.
	uploadTime := time.Duration(batch.UpdateSizeBytes) * time.Second / fastLinkBytesPerSecond
	position := slices.IndexFunc(batch.Members, func(member protocol.BatchMember) bool {
		return member.Workstation == batch.Workstation
	})
	firstDelay := exclusiveTime - uploadLeadTime - time.Duration(len(batch.Members)-position)*uploadTime
	var localProbeAt time.Time
	if attempt.IsAtOwnGateway() {
		// A hospital whose previous batch was slow does not start uploads in vain again.
		usualTime := min(addMargin(attempt.operation.machine.ownBatchTime), exclusiveTime)
		firstDelay = max(firstDelay, usualTime)
		localProbeAt = now.Add(max(usualTime, minLocalBatchTimeout))
		if !attempt.hedge.isHeartbeatLate {
			attempt.hedge = localHedge{probeAt: localProbeAt}
		}
	}
	attempt.batch = &committedBatch{
		committedAt:    now,
		exclusiveUntil: now.Add(exclusiveTime),
		nextPollAt:     now.Add(max(firstDelay, minBatchTimeout)),
		localProbeAt:   localProbeAt,
	}
}

func addMargin(duration time.Duration) time.Duration { return duration + duration/2 }

// GetCountersignDelay returns how long the driver must wait before the attempt's first countersignature. Any event can
// change it. The own hospital's batch stops being exclusive early if its attempt fails or misses the stated time.
func (attempt *Attempt) GetCountersignDelay(now time.Time) time.Duration {
	var delay time.Duration
	for _, other := range attempt.operation.attempts {
		if other.batch != nil && other.IsAtOwnGateway() && !attempt.IsAtOwnGateway() {
			delay = max(delay, min(other.batch.exclusiveUntil.Sub(now), other.stallAt.Sub(now)))
		}
	}
	return delay
}

// pollMedian asks for the median batch time when that is due. Each request goes to the next validator and one answer
// decides, so a faulty validator can neither prevent a failover nor cause one before the first request.
func (attempt *Attempt) pollMedian(now time.Time, output *Output) {
	batch := attempt.batch
	if batch == nil {
		return
	}
	if !now.Before(batch.nextPollAt) {
		machine := attempt.operation.machine
		sources := machine.config.GetTopology().ListRemoteGateways(attempt.operation.round, machine.config.Hospital)
		sources = slices.DeleteFunc(sources, func(source Gateway) bool { return source == attempt.Gateway })
		if len(sources) > 0 {
			source := sources[len(batch.statusSources)%len(sources)]
			batch.statusSources = append(batch.statusSources, source)
			machine.startProbe(now, source, output)
		}
		batch.nextPollAt = now.Add(now.Sub(batch.committedAt) / pollIntervalDivisor)
	}
	output.wakeBy(batch.nextPollAt)
}

func (attempt *Attempt) recordMedian(now time.Time, source Gateway, median time.Duration) {
	batch := attempt.batch
	if batch == nil || median <= 0 || !slices.Contains(batch.statusSources, source) {
		return
	}
	// The median is compared before it is multiplied, so that a false one cannot overflow.
	median = doubleDuration(median, attempt.doublingCount)
	switch {
	case median <= now.Sub(batch.committedAt)/overdueFactor:
		attempt.isStalled = true
	case median < batch.nextPollAt.Sub(batch.committedAt)/overdueFactor:
		batch.nextPollAt = batch.committedAt.Add(overdueFactor * median)
	}
}
