package gateway

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// listWaitingHospitals returns the hospitals that have an unsealed member, in order of admission.
func (gateway *Gateway) listWaitingHospitals() []identity.HospitalIndex {
	var hospitals []identity.HospitalIndex
	for _, member := range gateway.members {
		if member.state != memberSealed && !slices.Contains(hospitals, member.hospital) {
			hospitals = append(hospitals, member.hospital)
		}
	}
	return hospitals
}

func (gateway *Gateway) sealReadyMembers() {
	for _, hospital := range gateway.listWaitingHospitals() {
		for gateway.sealOneBundle(hospital) {
		}
	}
}

// sealOneBundle seals ready members of hospital if the sealing rule says so, and reports whether it did.
func (gateway *Gateway) sealOneBundle(hospital identity.HospitalIndex) bool {
	ready, waiting := gateway.describeBacklog(hospital)
	if len(ready) == 0 || gateway.isParentUnknown(hospital) {
		return false
	}
	if gateway.countFreeSlots(hospital) <= 0 {
		// A bundle in progress may yet be rejected or discarded, which returns its slot.
		if !gateway.hasBundleInProgress(hospital) {
			for _, member := range ready {
				gateway.dropMember(member, gateway.refuseAsExhausted())
			}
		}
		return false
	}
	sealTime, isScheduled := gateway.getSealingRule(hospital).computeSealTime(waiting)
	if !isScheduled {
		return false
	}
	if now := gateway.Host.Now(); sealTime.After(now) {
		gateway.RequestUpdate(sealTime.Sub(now))
		return false
	}
	gateway.sealMembers(hospital, ready[:min(len(ready), gateway.maxBundleSize)])
	return true
}

func (gateway *Gateway) hasBundleInProgress(hospital identity.HospitalIndex) bool {
	return slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
		return sealed.hospital == hospital && sealed.state != bundleFinalized
	})
}

func (gateway *Gateway) sealMembers(hospital identity.HospitalIndex, members []*Member) {
	slices.SortFunc(members, func(left, right *Member) int { return cmp.Compare(left.workstation, right.workstation) })
	sealed := &bundle{hospital: hospital, members: members}
	for _, member := range members {
		member.setState(memberSealed)
		member.bundle = sealed
	}
	gateway.histories[hospital].lastSealedAt = gateway.Host.Now()
	sealed.content = gateway.newContent(gateway, sealed)
	gateway.bundles = append(gateway.bundles, sealed)
	sealed.content.startPreparation()
}

func (gateway *Gateway) describeBacklog(hospital identity.HospitalIndex) (ready []*Member, waiting backlog) {
	now := gateway.Host.Now()
	waiting = backlog{
		history:       gateway.histories[hospital],
		expectedCount: gateway.Progress.CountExpected(hospital),
		missingCount:  gateway.Progress.CountMissing(hospital),
		oldestReadyAt: now,
	}
	for _, member := range gateway.members {
		switch {
		case member.hospital != hospital:
			continue
		case member.state == memberSealed:
		case member.state == memberReady:
			waiting.oldestReadyAt = getEarlier(waiting.oldestReadyAt, member.readyAt)
			waiting.isRebuilding = waiting.isRebuilding || member.isRebuilding
			ready = append(ready, member)
		case member.isArriving(now):
			waiting.arrivingCount++
		default:
			continue // A stalled upload counts as missing.
		}
		waiting.missingCount--
	}
	waiting.readyCount = len(ready)
	return ready, waiting
}

func (gateway *Gateway) getSealingRule(hospital identity.HospitalIndex) sealingRule {
	start, deadline := gateway.Timer.GetWindow()
	budget := max(1, gateway.getAccount(hospital).GetBudget(gateway.Round))
	var batchTime time.Duration
	if gateway.Phase == protocol.PhaseSubmit {
		batchTime = computeBatchTime(gateway.Round, gateway.Host.GetLinkRates().Send, gateway.Peers)
	}
	// At this interval, the budget lasts for the whole phase.
	baseInterval := max(minSealInterval, deadline.Sub(start)/time.Duration(budget))
	committee := gateway.Round.Committee
	last := gateway.findLastBatch(hospital)
	return sealingRule{
		origin: gateway.createdAt,
		// A multiple keeps the gateways in step, whatever the error of their rates. Rounding down only cancels some
		// shards that the next batch supersedes.
		interval:       max(baseInterval, batchTime.Round(baseInterval)),
		minPause:       gateway.TimeoutFactor.Scale(maxLag),
		maxSize:        gateway.maxBundleSize,
		batchTime:      batchTime,
		quorumTime:     batchTime * time.Duration(committee.GetQuorum()) / time.Duration(len(committee.Keys)),
		latestSealTime: deadline.Add(gateway.getGracePeriod() - batchTime),
		isDispersing:   last != nil && last.state == bundleDelivering && len(last.delivery.payloads) == 0,
		isDue:          gateway.isDue() && !gateway.isCollectingCheckIns(hospital),
		isLastOwnSlot:  !gateway.isGuest(hospital) && gateway.countFreeSlots(hospital) == 1,
	}
}

// estimateReceiptDelay returns the longest time from the end of an upload to its receipt that is no fault.
func (gateway *Gateway) estimateReceiptDelay(hospital identity.HospitalIndex) time.Duration {
	_, deadline := gateway.Timer.GetWindow()
	rule := gateway.getSealingRule(hospital)
	sealDelay := max(0, deadline.Sub(gateway.Host.Now()))
	// Another batch may take a slot during this upload, and the last own slot waits for the deadline.
	if gateway.isGuest(hospital) || gateway.countFreeSlots(hospital) > 2 {
		sealDelay = min(sealDelay, rule.interval)
	}
	// The batch may follow another one on the link.
	return sealDelay + 2*rule.batchTime + gateway.TimeoutFactor.Scale(receiptMargin)
}
