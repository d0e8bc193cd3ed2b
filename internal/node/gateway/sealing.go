package gateway

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// sealer forms bundles of ready members. A bundle's content prepares its delivery through it.
type sealer struct {
	*environment
	members   *memberList
	bundles   *bundleList
	slots     *slotCounter
	storage   *uploadStorage
	certifier *certifier
	deliverer *deliverer

	createdAt time.Time
	// newContent and maxBundleSize depend on the phase.
	newContent    func(*sealer, *bundle) content
	maxBundleSize int
	// hintedCount is the number of check-ins that were delivered with hints.
	hintedCount int
}

func (sealer *sealer) sealReadyMembers() {
	for _, hospital := range sealer.members.listWaitingHospitals() {
		for sealer.sealOneBundle(hospital) {
		}
	}
}

// sealOneBundle seals ready members of hospital if the sealing rule says so, and reports whether it did.
func (sealer *sealer) sealOneBundle(hospital identity.HospitalIndex) bool {
	ready, waiting := sealer.members.describeBacklog(hospital)
	if len(ready) == 0 || sealer.bundles.isParentUnknown(hospital) {
		return false
	}
	if sealer.slots.countFreeSlots(hospital) <= 0 {
		// A bundle in progress may yet be rejected or discarded, which returns its slot.
		if !sealer.bundles.hasBundleInProgress(hospital) {
			for _, member := range ready {
				sealer.members.dropMember(member, sealer.refuseAsExhausted())
			}
		}
		return false
	}
	sealTime, isScheduled := sealer.getSealingRule(hospital).computeSealTime(waiting)
	if !isScheduled {
		return false
	}
	if now := sealer.Host.Now(); sealTime.After(now) {
		sealer.RequestUpdate(sealTime.Sub(now))
		return false
	}
	sealer.sealMembers(hospital, ready[:min(len(ready), sealer.maxBundleSize)])
	return true
}

func (sealer *sealer) sealMembers(hospital identity.HospitalIndex, members []*Member) {
	slices.SortFunc(members, func(left, right *Member) int { return cmp.Compare(left.workstation, right.workstation) })
	sealed := &bundle{hospital: hospital, members: members}
	for _, member := range members {
		member.setState(memberSealed)
		member.bundle = sealed
	}
	sealer.members.histories[hospital].lastSealedAt = sealer.Host.Now()
	sealed.content = sealer.newContent(sealer, sealed)
	sealer.bundles.live = append(sealer.bundles.live, sealed)
	sealed.content.startPreparation()
}

func (sealer *sealer) getSealingRule(hospital identity.HospitalIndex) sealingRule {
	start, deadline := sealer.Timer.GetWindow()
	limit := max(1, sealer.getAccount(hospital).GetSlotLimit(sealer.Round))
	var batchTime time.Duration
	if sealer.Phase == protocol.PhaseSubmit {
		batchTime = computeBatchTime(sealer.Round, sealer.Host.GetLinkRates().Send, sealer.Peers)
	}
	// At this interval, the slots last for the whole phase.
	baseInterval := max(minSealInterval, deadline.Sub(start)/time.Duration(limit))
	committee := sealer.Round.Committee
	minGap := batchTime
	// While certificates keep up, a gateway stays in step with the others, whatever the error of its measured rate. The
	// next batch supersedes the shards that are left over.
	if batchTime*time.Duration(committee.GetQuorum()) < baseInterval*time.Duration(len(committee.Keys)) {
		minGap = min(batchTime, baseInterval)
	}
	last := sealer.bundles.findLastBatch(hospital)
	return sealingRule{
		origin:         sealer.createdAt,
		interval:       max(baseInterval, minGap),
		minPause:       sealer.TimeoutFactor.Scale(maxLag),
		maxSize:        sealer.maxBundleSize,
		batchTime:      batchTime,
		minGap:         minGap,
		latestSealTime: deadline.Add(sealer.getGracePeriod() - batchTime),
		isDispersing:   last != nil && last.state == bundleDelivering && len(last.delivery.payloads) == 0,
		isDue:          sealer.isDue() && !sealer.members.isCollectingCheckIns(hospital),
		isLastOwnSlot:  !sealer.isRemote(hospital) && sealer.slots.countFreeSlots(hospital) == 1,
	}
}

// estimateReceiptDelay returns the longest time from the end of an upload to its receipt that is no fault.
func (sealer *sealer) estimateReceiptDelay(hospital identity.HospitalIndex) time.Duration {
	_, deadline := sealer.Timer.GetWindow()
	rule := sealer.getSealingRule(hospital)
	sealDelay := max(0, deadline.Sub(sealer.Host.Now()))
	// Another batch may take a slot during this upload, and the last own slot waits for the deadline.
	if sealer.isRemote(hospital) || sealer.slots.countFreeSlots(hospital) > 2 {
		sealDelay = min(sealDelay, rule.interval)
	}
	// The batch may follow another one on the link.
	return sealDelay + 2*rule.batchTime + sealer.TimeoutFactor.Scale(receiptMargin)
}
