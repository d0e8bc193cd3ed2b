package gateway

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// sealer forms bundles of ready submissions. A bundle's content prepares its delivery through it.
type sealer struct {
	*environment
	submissions *submissionList
	bundles     *bundleList
	slots       *slotCounter
	storage     *uploadStorage
	certifier   *certifier
	deliverer   *deliverer

	createdAt time.Time
	// newContent and maxBundleSize depend on the phase.
	newContent    func(*sealer, *bundle) content
	maxBundleSize int
	// overdueBatchCount counts the own batches whose updates were all ready only after the last seal time.
	overdueBatchCount int
	// hintedCount is the number of check-ins that were delivered with hints.
	hintedCount int
}

func (sealer *sealer) sealReadySubmissions() {
	for _, hospital := range sealer.submissions.listWaitingHospitals() {
		for sealer.sealOneBundle(hospital) {
		}
	}
}

// sealOneBundle seals ready submissions of hospital if the sealing rule says so, and reports whether it did.
func (sealer *sealer) sealOneBundle(hospital identity.HospitalIndex) bool {
	ready, waiting := sealer.submissions.describeBacklog(hospital)
	if len(ready) == 0 || sealer.bundles.isParentUnknown(hospital) {
		return false
	}
	if sealer.slots.countFreeSlots(hospital) <= 0 {
		// A bundle in progress may yet be rejected or discarded, which returns its slot.
		if !sealer.bundles.hasBundleInProgress(hospital) {
			for _, submission := range ready {
				sealer.submissions.dropSubmission(submission, sealer.refuseAsExhausted())
			}
		}
		return false
	}
	rule := sealer.getSealingRule(hospital)
	// The last slots must hold all workstations that may still come.
	remainingCount := waiting.readyCount + waiting.arrivingCount + waiting.missingCount
	rule.freeSlotCount = max(1, rule.freeSlotCount-(remainingCount-1)/sealer.maxBundleSize)
	if rule.maxSize < sealer.maxBundleSize && (rule.freeSlotCount == 1 || !sealer.hasTimeForPartialBatch()) {
		rule.maxSize = sealer.maxBundleSize
	}
	ready = selectFewestFailures(ready)
	if sealer.isRemote(hospital) && sealer.Phase == protocol.PhaseSubmit {
		ready = sealer.selectRemoteSubmissions(ready)
	}
	ready = sealer.bundles.selectConfirmedSubmissions(ready)
	if len(ready) == 0 {
		return false
	}
	if fitting := sealer.selectWithinBudget(ready); len(fitting) < len(ready) {
		ready = fitting
		rule.maxSize = min(rule.maxSize, len(fitting)) // The batch is full.
	}
	replaced := sealer.selectReplacedBatch(rule, ready, waiting)
	rule.isDispersing = rule.isDispersing && replaced == nil
	sealTime, isScheduled := rule.computeSealTime(waiting)
	if !isScheduled {
		return false
	}
	if rule.isDue && sealer.Phase == protocol.PhaseSubmit {
		sealTime = sealer.computeDueSealTime(hospital, rule, waiting)
	}
	if now := sealer.Host.Now(); sealTime.After(now) {
		sealer.RequestUpdate(sealTime.Sub(now))
		return false
	}
	if rule.isDue && !sealer.isRemote(hospital) && waiting.oldestReadyAt.After(sealer.computeLastSealTime()) {
		sealer.overdueBatchCount++
	}
	sealer.sealSubmissions(hospital, ready[:min(len(ready), rule.maxSize)], replaced)
	return true
}

// hasTimeForPartialBatch reports whether one more batch crosses the link before the cutoff, so that another can still
// take the remaining updates. A batch needs the same time however few updates it has.
func (sealer *sealer) hasTimeForPartialBatch() bool {
	batchCount := 1
	for _, sealed := range sealer.bundles.live {
		if sealed.state != bundleFinalized {
			batchCount++
		}
	}
	sendRate := sealer.Host.GetLinkRates().GetProvenSendRate()
	queueTime := time.Duration(batchCount) * computeBatchTime(sealer.Round, sendRate, sealer.Peers)
	_, deadline := sealer.Timer.GetWindow()
	return queueTime+ComputeCutoffLead(sealer.Round, sendRate, sealer.Peers) < deadline.Sub(sealer.Host.Now())
}

// sealSubmissions starts a bundle of ready, and of the submissions of replaced unless that is nil.
func (sealer *sealer) sealSubmissions(hospital identity.HospitalIndex, ready []*Submission, replaced *batch) {
	sealed := &bundle{hospital: hospital, submissions: ready}
	for _, submission := range ready {
		submission.setState(submissionSealed)
	}
	if replaced != nil {
		sealed.replaced = replaced.bundle
		sealed.submissions = slices.Concat(ready, replaced.submissions)
	}
	slices.SortFunc(sealed.submissions, func(left, right *Submission) int {
		return cmp.Compare(left.workstation, right.workstation)
	})
	for _, submission := range sealed.submissions {
		submission.bundle = sealed
	}
	sealer.submissions.histories[hospital].hasBundle = true
	sealed.content = sealer.newContent(sealer, sealed)
	sealer.bundles.live = append(sealer.bundles.live, sealed)
	sealed.content.startPreparation()
}

func (sealer *sealer) getSealingRule(hospital identity.HospitalIndex) sealingRule {
	start, deadline := sealer.Timer.GetWindow()
	graceEnd := deadline.Add(sealer.getGracePeriod())
	limit := max(1, sealer.slots.getSlotLimit(sealer.getAccount(hospital)))
	freeSlotCount := sealer.slots.countFreeSlots(hospital)
	rule := sealingRule{
		origin: sealer.view.getOrigin(),
		// At this interval, the slots last for the whole phase.
		interval:      max(minSealInterval, deadline.Sub(start)/time.Duration(limit)),
		slotTime:      graceEnd.Sub(start) / time.Duration(limit),
		minPause:      sealer.TimeoutFactor.Scale(maxLag),
		maxSize:       sealer.maxBundleSize,
		deadline:      deadline,
		graceEnd:      graceEnd,
		slotLimit:     limit,
		freeSlotCount: freeSlotCount,
		isDue:         sealer.isDue() && !sealer.submissions.isCollectingCheckIns(hospital, freeSlotCount),
	}
	rule.interval *= time.Duration(sealer.getIntervalFactor())
	if !sealer.isRemote(hospital) {
		validatorCount := len(sealer.Round.Committee.Keys)
		membersPerValidator := float64(len(sealer.Round.Membership.Hospitals)-validatorCount) / float64(validatorCount)
		rule.spreadShare = min(membersPerValidator*spreadSharePerMember, 0.5)
	}
	if sealer.Phase != protocol.PhaseSubmit {
		return rule
	}
	rule.freeSlotCount -= sealer.countReservedSlots(hospital)
	rule.maxSize = sealer.Round.Membership.Settings.MaxBatchSize
	sendRate := sealer.Host.GetLinkRates().Send
	rule.sendTime = computeSendTime(sealer.Round, sendRate)
	rule.batchTime = computeBatchTime(sealer.Round, sendRate, sealer.Peers)
	if rule.batchTime > sealer.getGracePeriod() {
		rule.cutoff = sealer.computeCutoff()
		// The missing workstations of remote hospitals are usually at other gateways.
		if !sealer.isRemote(hospital) {
			rule.longPause = rule.batchTime / longBatchPauseDivisor
		}
	}
	// Every validator receives every batch, so the interval grows with the number of hospitals.
	budget := min(limit, max(1, sealer.getAccount(hospital).GetBudget(sealer.Round)))
	rule.interval = rule.interval * time.Duration(limit) / time.Duration(budget)
	effectiveRate := sealer.getEffectiveSendRate()
	rule.transitTime = computeBatchTime(sealer.Round, effectiveRate, sealer.Peers)
	// The grace period leaves time for the draft, and for the validators to exchange their sums before the deadline.
	rule.lastStart = deadline.Add(-rule.transitTime - sealer.getGracePeriod())
	boundTime := sealer.bounds.GetBatchTime(&sealer.Round.Membership.Hospitals[sealer.Hospital])
	rule.lastSlotAt = getEarlier(deadline, graceEnd.Add(2*boundTime-rule.batchTime))
	if !sealer.isRemote(hospital) {
		rule.maxReplacementDelay = max(rule.interval, boundTime) + boundTime
		slowestSendTime := sealer.getSlowestSendTime()
		bottleneckTime := max(slowestSendTime, rule.transitTime)
		rule.maxPause = max(minSealInterval, bottleneckTime-computeSendTime(sealer.Round, effectiveRate))
		rule.slackTime = min(max(0, slowestSendTime-rule.transitTime), sealer.bounds.GetReceiveTime())
	}
	last := sealer.bundles.findLastBatch(hospital)
	rule.isDispersing = last != nil && last.state == bundleDelivering && len(last.delivery.payloads) == 0
	return rule
}

// estimateReceiptDelay returns the longest time from the end of an upload to its receipt that is no fault.
func (sealer *sealer) estimateReceiptDelay(hospital identity.HospitalIndex) time.Duration {
	now := sealer.Host.Now()
	_, deadline := sealer.Timer.GetWindow()
	rule := sealer.getSealingRule(hospital)
	rule.freeSlotCount-- // Another batch may take a slot during this upload.
	sealTime := getEarlier(deadline, getLater(now.Add(rule.computeLongestWait()), rule.computeAccrualTime(now)))
	// The batch may follow another one on the link, which may not be measured yet or may just have become slower.
	own := &sealer.Round.Membership.Hospitals[sealer.Hospital]
	batchTime := max(rule.batchTime, sealer.bounds.GetBatchTime(own))
	return max(0, sealTime.Sub(now)) + 2*(batchTime+sealer.Round.GetEvidenceTime()) +
		sealer.bounds.GetSplitTime(own) + sealer.TimeoutFactor.Scale(receiptMargin)
}
