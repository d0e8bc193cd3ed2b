package gateway

import (
	"time"

	"tavora.example/fedledger/internal/transfer"
)

// history describes all that one hospital has sent in a phase.
type history struct {
	// firstRequestAt and lastRequestAt are times of admission, so that a pause after them overlaps the uploads.
	firstRequestAt, lastRequestAt time.Time
	arrivalCount                  int
	hasBundle                     bool
}

func (arrivals *history) recordArrival(requestedAt time.Time) {
	if arrivals.arrivalCount == 0 || requestedAt.Before(arrivals.firstRequestAt) {
		arrivals.firstRequestAt = requestedAt
	}
	arrivals.lastRequestAt = getLater(arrivals.lastRequestAt, requestedAt)
	arrivals.arrivalCount++
}

// backlog describes the workstations of a hospital that has at least one ready submission.
type backlog struct {
	history
	// Of expectedCount workstations, readyCount wait to be sealed, arrivingCount are about to, and missingCount have
	// not been heard from.
	expectedCount, readyCount, arrivingCount, missingCount int
	// oldestReadyAt is the earliest readyAt of the ready submissions.
	oldestReadyAt time.Time
	// isRebuilding reports that another submission has invalidated a bundle of a ready one.
	isRebuilding bool
	// isComplete reports that only remote hospitals without a submission here have missing workstations.
	isComplete bool
}

// sealingRule holds the parameters of one hospital's sealing rule (docs/protocol.md, "Local policy").
type sealingRule struct {
	// Bundles are due at the multiples of interval after origin, which all gateways have in common.
	origin   time.Time
	interval time.Duration
	// slotTime is the length of the phase and its grace period, divided by the slot limit.
	slotTime time.Duration
	minPause time.Duration
	// A pause grows by spreadShare of the time from origin to the last request.
	spreadShare float64
	maxSize     int
	// sendTime is the time of one bundle on the own uplink, and batchTime the result of computeBatchTime. Both are 0
	// for check-ins.
	sendTime, batchTime time.Duration
	// graceEnd is the end of the grace period after deadline.
	deadline, graceEnd time.Time
	// cutoff is zero unless batchTime exceeds the grace period. Such a batch waits up to longPause for a request.
	cutoff    time.Time
	longPause time.Duration
	// transitTime is batchTime with the relays that the gateway uses. A batch that is sealed after lastStart delays the
	// close.
	transitTime time.Duration
	lastStart   time.Time
	// lastSlotAt is the deadline, or earlier if a batch would then outlast the bound.
	lastSlotAt time.Time
	// slackTime is how much longer than transitTime the round's slowest sender needs for a batch. It is at most the
	// time that an early batch of each hospital would cost the slowest validator.
	slackTime time.Duration
	// maxPause is how much faster the own uplink is than the round's bottleneck. It is 0 for remote hospitals.
	maxPause time.Duration
	// A batch is replaced only while its oldest update is younger than maxReplacementDelay.
	maxReplacementDelay      time.Duration
	slotLimit, freeSlotCount int
	// isDispersing reports that a quorum has yet to acknowledge the hospital's previous batch.
	isDue, isDispersing bool
}

// computeSealTime returns when to seal the ready submissions. The zero time means at once, and isScheduled false means
// not before the deadline or another event.
func (rule sealingRule) computeSealTime(waiting backlog) (sealTime time.Time, isScheduled bool) {
	if rule.isDue || waiting.arrivingCount+waiting.missingCount == 0 || waiting.readyCount >= rule.maxSize {
		return time.Time{}, true
	}
	slotAt := rule.computeAccrualTime(waiting.oldestReadyAt)
	if waiting.isRebuilding || waiting.isComplete {
		return slotAt, true
	}
	if !rule.cutoff.IsZero() {
		return getLater(rule.computeLongBatchSealTime(waiting), slotAt), !rule.isDispersing
	}
	sealTime = rule.origin.Add(waiting.oldestReadyAt.Sub(rule.origin).Truncate(rule.interval) + rule.interval)
	pauseEnd := waiting.lastRequestAt.Add(rule.computePause(waiting))
	// After the first bundle a pause is a weak sign of the end. While there is time, it must not cause a batch that
	// delays the one that is due next.
	isPauseIgnored := waiting.hasBundle && pauseEnd.Add(rule.sendTime).After(sealTime) &&
		sealTime.Add(rule.batchTime).Before(rule.graceEnd)
	if waiting.arrivingCount > 0 {
		// An upload that just misses this bundle would wait a whole interval, and might cost a batch of its own.
		sealTime = sealTime.Add(transfer.StallTimeout)
	} else if !isPauseIgnored {
		sealTime = getEarlier(sealTime, pauseEnd)
	}
	sealTime = getEarlier(sealTime, rule.getLatestSealTime(waiting.oldestReadyAt))
	// During a dispersal another batch would only queue, so a slow link sets its own pace, without an estimate.
	return getLater(sealTime, slotAt), !rule.isDispersing
}

// computeLongBatchSealTime applies if a batch takes longer than the grace period. A second batch would take as long
// again, so the first waits for the uploads in progress, and longer for further ones.
func (rule sealingRule) computeLongBatchSealTime(waiting backlog) time.Time {
	sealTime := waiting.oldestReadyAt.Add(max(rule.interval, rule.batchTime))
	// A batch that is still in transit at the cutoff would delay the one that takes the further updates.
	if waiting.oldestReadyAt.Before(rule.cutoff) && sealTime.Add(rule.batchTime).After(rule.cutoff) {
		sealTime = rule.cutoff
	}
	if waiting.arrivingCount == 0 {
		// After a burst at the start of the phase, the missing workstations have probably dropped out.
		pause := min(rule.longPause, max(minSealInterval, waiting.lastRequestAt.Sub(rule.origin)/2))
		sealTime = getEarlier(sealTime, waiting.lastRequestAt.Add(max(rule.computePause(waiting), pause)))
	}
	// The round waits for its slowest hospital anyway, and an earlier batch would use the downlinks of all validators.
	sealTime = getLater(sealTime, getEarlier(waiting.firstRequestAt.Add(rule.slackTime), rule.lastStart))
	if waiting.arrivingCount == 0 && rule.hasSlotForEach(waiting) && rule.maxPause > 0 {
		// If the missing workstations have dropped out, longer waits would delay the close and the last receipt.
		// If they arrive, the batch is replaced.
		sealTime = getEarlier(sealTime, getLater(rule.lastStart, waiting.lastRequestAt.Add(rule.minPause)))
		sealTime = getEarlier(sealTime, waiting.lastRequestAt.Add(rule.maxPause))
	}
	return getEarlier(sealTime, rule.getLatestSealTime(waiting.oldestReadyAt))
}

// hasSlotForEach reports whether the slots suffice for this batch and one more for each further workstation.
func (rule sealingRule) hasSlotForEach(waiting backlog) bool {
	return waiting.arrivingCount+waiting.missingCount < rule.freeSlotCount
}

// computeLongestWait returns for how long an update may wait for others, apart from the wait for a slot.
func (rule sealingRule) computeLongestWait() time.Duration {
	if rule.cutoff.IsZero() {
		return rule.interval
	}
	return max(max(rule.interval, rule.batchTime)+rule.batchTime, rule.maxReplacementDelay)
}

// getLatestSealTime returns the last time at which a batch crosses the link within the grace period. For a submission
// that is ready only after it, the result is the end of that period.
func (rule sealingRule) getLatestSealTime(readyAt time.Time) time.Time {
	if latest := rule.graceEnd.Add(-rule.batchTime); readyAt.Before(latest) {
		return latest
	}
	return rule.graceEnd
}

// computeAccrualTime returns when the next slot accrues. Half of the slots are there from the start. The others accrue
// evenly, and the last one credits every update that can still be credited. So however many bundles the pauses have
// caused, no submission waits for more than 2·slotTime.
func (rule sealingRule) computeAccrualTime(readyAt time.Time) time.Time {
	accruesAt := rule.getLatestSealTime(readyAt).Add(-2 * rule.slotTime * time.Duration(rule.freeSlotCount-1))
	if rule.freeSlotCount <= 1 {
		return getLater(accruesAt, rule.lastSlotAt)
	}
	return accruesAt
}

// computePause returns the time without a request after which the missing workstations are presumed to have dropped
// out: minPause, plus the time that they would need at the rate of the others, up to slotTime. Workstations
// that have needed long for their requests also differ more, and each further bundle costs every validator.
func (rule sealingRule) computePause(waiting backlog) time.Duration {
	// The span includes minPause, so that a single request does not count as an infinite rate.
	span := waiting.lastRequestAt.Sub(waiting.firstRequestAt) + rule.minPause
	meanGap := span / time.Duration(max(1, waiting.expectedCount-waiting.missingCount))
	spread := min(time.Duration(rule.spreadShare*float64(waiting.lastRequestAt.Sub(rule.origin))), minSealInterval)
	if waiting.missingCount == 1 {
		spread = min(spread, maxLastWorkstationSpread)
	}
	return rule.minPause + max(min(meanGap*time.Duration(waiting.missingCount), rule.slotTime), spread)
}
