package gateway

import "time"

// history describes all that one hospital has sent in a phase.
type history struct {
	// firstRequestAt and lastRequestAt are times of admission, so that a pause after them overlaps the uploads.
	firstRequestAt, lastRequestAt time.Time
	arrivalCount                  int
	// lastSealedAt is zero before the first bundle.
	lastSealedAt time.Time
}

func (arrivals *history) recordArrival(requestedAt time.Time) {
	if arrivals.arrivalCount == 0 || requestedAt.Before(arrivals.firstRequestAt) {
		arrivals.firstRequestAt = requestedAt
	}
	arrivals.lastRequestAt = getLater(arrivals.lastRequestAt, requestedAt)
	arrivals.arrivalCount++
}

// backlog describes the workstations of a hospital that has at least one ready member.
type backlog struct {
	history
	// Of expectedCount workstations, readyCount wait to be sealed, arrivingCount are about to, and missingCount have
	// not been heard from.
	expectedCount, readyCount, arrivingCount, missingCount int
	// oldestReadyAt is the earliest readyAt of the ready members.
	oldestReadyAt time.Time
	// isRebuilding reports that another member has invalidated a bundle of a ready one.
	isRebuilding bool
}

// sealingRule holds the parameters of one hospital's sealing rule (docs/protocol.md, "Local policy").
type sealingRule struct {
	// Bundles are due at the multiples of interval after origin.
	origin   time.Time
	interval time.Duration
	minPause time.Duration
	maxSize  int
	// batchTime is the result of computeBatchTime, or 0 for check-ins. minGap separates two bundles.
	batchTime, minGap time.Duration
	// latestSealTime is the last at which a batch crosses the link within the grace period.
	latestSealTime time.Time
	// isDispersing reports that a quorum has yet to acknowledge the hospital's previous batch.
	isDue, isLastOwnSlot, isDispersing bool
}

// computeSealTime returns when to seal the ready members. The zero time means at once, and isScheduled false means
// not before the deadline or another event.
func (rule sealingRule) computeSealTime(waiting backlog) (sealTime time.Time, isScheduled bool) {
	isInTime := waiting.oldestReadyAt.Before(rule.latestSealTime)
	switch {
	case rule.isDue || waiting.arrivingCount+waiting.missingCount == 0:
		return time.Time{}, true
	case rule.isLastOwnSlot:
		// This slot credits every workstation whose update can still be credited.
		return rule.latestSealTime, isInTime
	case waiting.readyCount >= rule.maxSize || waiting.isRebuilding:
		return time.Time{}, true
	case rule.isDispersing:
		// The link is slower than its estimate, and another batch would only queue behind the first.
		return time.Time{}, false
	}
	intervalStart := rule.origin.Add(waiting.oldestReadyAt.Sub(rule.origin).Truncate(rule.interval))
	sealTime = intervalStart.Add(rule.interval)
	if waiting.arrivingCount > 0 {
		// An upload that just misses this bundle would wait a whole interval, and might cost a batch of its own.
		sealTime = sealTime.Add(stallTimeout)
	} else {
		sealTime = getEarlier(sealTime, waiting.lastRequestAt.Add(rule.computePause(waiting)))
	}
	if isInTime {
		sealTime = getEarlier(sealTime, rule.latestSealTime)
	}
	return getLater(sealTime, waiting.lastSealedAt.Add(rule.minGap)), true
}

// computePause returns the time without a request after which the missing workstations are presumed to have dropped
// out: minPause, plus the time that they would need at the rate of the others.
func (rule sealingRule) computePause(waiting backlog) time.Duration {
	// The span includes minPause, so that a single request does not count as an infinite rate.
	span := waiting.lastRequestAt.Sub(waiting.firstRequestAt) + rule.minPause
	meanGap := span / time.Duration(max(1, waiting.expectedCount-waiting.missingCount))
	return rule.minPause + meanGap*time.Duration(waiting.missingCount)
}
