package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/round"
)

// HasEvidenceOfLoss reports that acknowledged data of the round is gone: this validator lacks a shard that it
// acknowledged, the recovery messages of a quorum do not open all secrets, or the round may have closed before. No
// delay of a message causes any of these.
//
// Any quorum includes k validators that acknowledged a given batch or check-in. So if a connected quorum cannot
// rebuild it, one of its members has this evidence.
func (aggregator *Aggregator) HasEvidenceOfLoss() bool {
	if _, isDisputed := aggregator.CheckClosure(); isDisputed {
		return true
	}
	if !aggregator.isRecovering && aggregator.attemptedMessageCount >= aggregator.State.Committee.GetQuorum() {
		return true
	}
	return slices.ContainsFunc(aggregator.State.Heads, func(batch *round.Batch) bool {
		return batch.IsSignedBy(aggregator.Self) && !aggregator.Custodian.IsHeld(batch.Digest)
	})
}

// IsAwaitingHonestSum reports that fewer than k shard sums have arrived, although k+f validators keep announcing
// theirs. k of those are honest, so a sum is only late, however long it takes.
func (aggregator *Aggregator) IsAwaitingHonestSum() bool {
	current := aggregator.getOpenBlock()
	if current == nil {
		return false
	}
	// A validator that has crashed or lost its disk since its announcement no longer repeats it.
	offerCount := 0
	for index, announcedAt := range aggregator.announcedAt {
		if aggregator.hasAnnounced(index) && !aggregator.hasElapsed(announcedAt, announcementTimeout) {
			offerCount++
		}
	}
	threshold := aggregator.State.Layout.RowCount
	_, _, checkedCount := current.listCheckedSums(len(aggregator.State.Batches))
	return offerCount >= 2*threshold-1 && checkedCount < threshold
}

// IsAdvancing reports whether work is running, or has ended or requested bytes have arrived within timeout.
func (aggregator *Aggregator) IsAdvancing(timeout time.Duration) bool {
	since := aggregator.Host.Now().Add(-timeout)
	return aggregator.jobCount > 0 || aggregator.progressAt.After(since) ||
		aggregator.ownSum.fetcher.HasReceivedSince(since) || aggregator.sumFetcher.HasReceivedSince(since) ||
		aggregator.stripeFetcher.HasReceivedSince(since)
}
