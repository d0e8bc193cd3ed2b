package workstation

import (
	"context"
	"slices"
	"sync"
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
	// One request for the median probes up to maxWitnessCount validators. The next one follows after at most
	// 1/witnessIntervalDivisor of the time since the commitment, and goes to others.
	maxWitnessCount        = 3
	witnessIntervalDivisor = 4
)

// failoverPlan holds times from a batch's commitment.
type failoverPlan struct {
	// uploadAfter is the earliest start of an upload to another gateway.
	uploadAfter time.Duration
	// countersignAfter is the earliest countersignature at another gateway. Until then no batch of a faulty gateway can
	// be finalized first, and so make the ledger reject that of an honest one on a slow link.
	countersignAfter time.Duration
}

// planFailover staggers the members of a batch, so that few have started when a slow link delivers it after all.
// remainingCount members, this one included, are at its position or later. lastBatchTime is the gateway's in an earlier
// round, or 0; with it, a slow hospital does not start uploads in vain again.
func planFailover(gracePeriod, lastBatchTime time.Duration, sizeBytes, remainingCount int) failoverPlan {
	countersignAfter := max(gracePeriod, addMargin(host.ComputeSlowLinkTime(dispersalFactor*sizeBytes)))
	uploadTime := time.Duration(sizeBytes) * time.Second / fastLinkBytesPerSecond
	uploadAfter := countersignAfter - uploadLeadTime - time.Duration(remainingCount)*uploadTime
	return failoverPlan{
		uploadAfter:      max(uploadAfter, minBatchTimeout, min(addMargin(lastBatchTime), countersignAfter)),
		countersignAfter: countersignAfter,
	}
}

func (update *Update) planFailover(attempt *attempt, members []protocol.BatchMember) failoverPlan {
	round := update.round
	var lastBatchTime time.Duration
	if attempt.isAtOwnGateway() {
		lastBatchTime = time.Duration(round.client.ownBatchNanoseconds.Load())
	}
	position := slices.IndexFunc(members, func(member protocol.BatchMember) bool {
		return member.Workstation == round.enrollment.ID
	})
	return planFailover(time.Duration(round.opening.Settings.GracePeriod), lastBatchTime, update.masked.GetSizeBytes(),
		len(members)-position)
}

func addMargin(duration time.Duration) time.Duration { return duration + duration/2 }

// countersignedBatch is a batch whose receipt an attempt awaits.
type countersignedBatch struct {
	exclusiveUntil time.Time
	// failed and expired are closed when the attempt fails, and when the time that the gateway stated is over.
	failed, expired <-chan struct{}
}

// watchBatch starts a further attempt elsewhere once the batch that was just committed is overdue, unless stop is
// called first with the attempt's error.
func (attempt *attempt) watchBatch(ctx context.Context, plan failoverPlan) (stop func(error)) {
	state, committedAt := attempt.failover, time.Now()
	if state == nil {
		return func(error) {}
	}
	ctx, cancel := context.WithCancel(ctx)
	failed := make(chan struct{})
	if attempt.isAtOwnGateway() {
		state.mutex.Lock()
		state.ownBatch = &countersignedBatch{
			exclusiveUntil: committedAt.Add(plan.countersignAfter), failed: failed, expired: attempt.expired,
		}
		state.mutex.Unlock()
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		if attempt.waitUntilOverdue(ctx, committedAt, plan.uploadAfter) {
			attempt.reportStall()
		}
	})
	return func(err error) {
		if cancel(); err != nil {
			close(failed)
		}
		watching.Wait()
	}
}

// waitUntilOverdue asks one validator after another for the median batch time, from firstDelay after committedAt. It
// returns false if ctx ends or the stall timer expires first. One answer decides, so a faulty validator can neither
// prevent a failover nor cause one before firstDelay.
func (attempt *attempt) waitUntilOverdue(ctx context.Context, committedAt time.Time, firstDelay time.Duration) bool {
	pool := attempt.client.pool
	var witnesses []validator
	for delay := firstDelay; ; {
		select {
		case <-time.After(delay - time.Since(committedAt)):
		case <-attempt.expired:
			return false
		case <-ctx.Done():
			return false
		}
		if len(witnesses) == 0 {
			witnesses = attempt.failover.listGuestCandidates()
		}
		askedCount := min(len(witnesses), maxWitnessCount)
		witness, isFound := pool.selectValidator(ctx, witnesses[:askedCount], false)
		elapsed := time.Since(committedAt)
		delay = elapsed + elapsed/witnessIntervalDivisor
		if isFound {
			askedCount = slices.Index(witnesses, witness) + 1
			// The median is compared before it is multiplied, so that a false one cannot overflow.
			factor, median := overdueFactor<<attempt.stallDoublings, pool.getMedianBatchTime(witness)
			if median > 0 && median <= elapsed/time.Duration(factor) {
				return true
			}
			if pool.closeUnusedConnection(witness); median > 0 && median < delay/time.Duration(factor) {
				delay = time.Duration(factor) * median
			}
		}
		witnesses = witnesses[askedCount:]
	}
}

// waitForOwnBatch delays a countersignature at another hospital's gateway while the own gateway's batch is exclusive.
func (attempt *attempt) waitForOwnBatch(ctx context.Context) error {
	state := attempt.failover
	if state == nil || attempt.isAtOwnGateway() {
		return nil
	}
	state.mutex.Lock()
	batch := state.ownBatch
	state.mutex.Unlock()
	if batch != nil {
		select {
		case <-time.After(time.Until(batch.exclusiveUntil)):
		case <-batch.failed:
		case <-batch.expired:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
