package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/transfer"
)

// A batch needs the same time however few updates it has, so a child ends one batch after its parent. A replacement is
// a sibling that holds the updates of a batch in transit and the new ones, and it ends one batch after the last update
// (journal/replacing-batches.md).
//
// The replaced batch is canceled only once all members have countersigned its replacement. So a workstation that
// fails meanwhile keeps its credit, and one that does not countersign cancels nothing.

// selectReplacedBatch returns the batch in transit that the next one, with ready, should replace, or nil.
func (sealer *sealer) selectReplacedBatch(rule sealingRule, ready []*Submission, waiting backlog) *batch {
	last := sealer.bundles.findLastBatch(ready[0].hospital)
	if last == nil || !last.isReplaceable() || sealer.bundles.reservations.isActive {
		return nil
	}
	merged := slices.Concat(last.submissions, ready)
	if len(merged) > sealer.Round.Membership.Settings.MaxBatchSize ||
		len(sealer.selectWithinBudget(merged)) < len(merged) {
		return nil
	}
	// The batch continues during the draft. If it ends first, the draft is repeated as its child.
	now := sealer.Host.Now()
	remainingTime := last.estimateRemainingTime(rule.transitTime)
	if remainingTime < transfer.StallTimeout+2*last.delivery.startedAt.Sub(last.sealedAt) {
		return nil
	}
	oldest := slices.MinFunc(last.submissions, func(left, right *Submission) int {
		return left.readyAt.Compare(right.readyAt)
	})
	if !rule.shouldReplace(waiting, now, oldest.readyAt, now.Add(remainingTime)) {
		return nil
	}
	return last
}

// shouldReplace reports whether to replace a batch that would end at endAt, and whose oldest update is from readyAt.
func (rule sealingRule) shouldReplace(waiting backlog, now, readyAt, endAt time.Time) bool {
	// A workstation that waits longer asks another gateway, whose batch would share the link.
	latest := getEarlier(readyAt.Add(rule.maxReplacementDelay), rule.graceEnd)
	switch {
	case now.After(latest):
		return false
	case !rule.hasSlotForEach(waiting) && rule.freeSlotCount <= rule.slotLimit/2:
		return false // The link must pace the batches that use the remaining slots.
	case waiting.arrivingCount+waiting.missingCount == 0:
		return true
	case getEarlier(now.Add(rule.transitTime), rule.deadline).After(latest):
		return false // A further update could not replace the replacement, and would wait for all of it.
	default:
		return !rule.cutoff.IsZero() || endAt.After(rule.lastStart)
	}
}

// isReplaceable excludes remote batches, since a faulty hospital could have the replacement rejected.
func (batch *batch) isReplaceable() bool {
	return !batch.sealer.isRemote(batch.hospital) && batch.isInTransit() && !batch.hasUnresponsiveMember &&
		!batch.mayShowOwnFault() &&
		!slices.ContainsFunc(batch.submissions, func(submission *Submission) bool {
			return submission.state != submissionSealed
		})
}

// mayShowOwnFault reports whether all shards that have left the hospital were lost or invalid. A replacement would
// restart the copies after which the gateway sends its workstations to another one.
func (batch *batch) mayShowOwnFault() bool {
	return !batch.sealer.bundles.hasReachedPeer &&
		slices.ContainsFunc(batch.delivery.recipients, func(target recipient) bool { return target.hasLostPart })
}

// isInTransit reports whether the batch is being delivered, and lacks the acknowledgements of a quorum.
func (batch *batch) isInTransit() bool {
	if batch.state != bundleDelivering {
		return false
	}
	acknowledgements, _ := batch.delivery.listAnswers()
	return len(acknowledgements) < batch.sealer.Round.Committee.GetQuorum()
}

// recordSentTime notes when the bytes for a quorum have left.
func (batch *batch) recordSentTime() {
	if batch.sentAt.IsZero() && batch.isInTransit() {
		if sentBytes, totalBytes := batch.sealer.getSentBytes(batch.delivery); sentBytes == totalBytes {
			batch.sentAt = batch.sealer.Host.Now()
		}
	}
}

// estimateRemainingTime returns the part of transitTime that the unsent bytes need. Once the acknowledgements are
// overdue it returns all of it: some recipients have failed, or the relays wait for full downlinks.
func (batch *batch) estimateRemainingTime(transitTime time.Duration) time.Duration {
	sealer := batch.sealer
	if !batch.sentAt.IsZero() && sealer.Host.Now().Sub(batch.sentAt) > sealer.TimeoutFactor.Scale(responseTimeout) {
		return transitTime
	}
	sentBytes, totalBytes := sealer.getSentBytes(batch.delivery)
	return time.Duration(float64(transitTime) * float64(totalBytes-sentBytes) / float64(totalBytes))
}

// isReplacedBatchComplete reports whether the batch is a replacement that comes too late.
func (batch *batch) isReplacedBatchComplete() bool {
	replaced := batch.replaced
	return replaced != nil && replaced.state != bundleEnded && !getBatch(replaced).isInTransit()
}

// abandonReplacement discards a replacement that is not needed, or that lacks the countersignature of a member of the
// replaced batch at expiresAt. That member has done all that it owes, so it is not charged a failure.
func (batch *batch) abandonReplacement(expiresAt time.Time) (isAbandoned bool) {
	if batch.replaced == nil || batch.replaced.state == bundleEnded {
		return false
	}
	replaced := getBatch(batch.replaced)
	for position, submission := range batch.submissions {
		if batch.countersignatures[position] == nil && slices.Contains(replaced.submissions, submission) &&
			(submission.state == submissionDropped || !batch.sealer.Host.Now().Before(expiresAt)) {
			replaced.hasUnresponsiveMember = true
		}
	}
	isAbandoned = replaced.hasUnresponsiveMember || batch.isReplacedBatchComplete()
	if isAbandoned {
		batch.sealer.bundles.endBundle(batch.bundle)
	}
	return isAbandoned
}

// cancelReplacedBatch precedes the delivery of the batch.
func (batch *batch) cancelReplacedBatch() {
	if batch.replaced != nil && batch.replaced.state != bundleEnded {
		replaced := getBatch(batch.replaced)
		batch.sealer.slots.replacedCommitments[replaced.digest] = replaced.commitment
		replaced.cancel()
	}
	batch.replaced = nil
}
