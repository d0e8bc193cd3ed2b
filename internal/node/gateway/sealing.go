package gateway

import (
	"cmp"
	"slices"
	"time"
)

// minReceiptAllowance covers the steps from sealing to the receipt, with a failed leader among them.
const minReceiptAllowance = 6 * time.Second

// listWaitingHospitals returns the hospitals that have an unsealed member, in order of admission.
func (gateway *Gateway) listWaitingHospitals() []int {
	var hospitals []int
	for _, member := range gateway.members {
		if member.state != memberSealed && !slices.Contains(hospitals, member.hospital) {
			hospitals = append(hospitals, member.hospital)
		}
	}
	return hospitals
}

func (gateway *Gateway) getWindow() window {
	start, deadline := gateway.Timer.GetWindow()
	return window{start: start, deadline: deadline, isDue: gateway.isDue()}
}

func (gateway *Gateway) sealReadyMembers() {
	for _, hospital := range gateway.listWaitingHospitals() {
		for gateway.sealOneBundle(hospital) {
		}
	}
}

// sealOneBundle seals ready members of hospital if the policy says so, and reports whether it did.
func (gateway *Gateway) sealOneBundle(hospital int) bool {
	ready, waiting := gateway.describeBacklog(hospital)
	if len(ready) == 0 {
		return false
	}
	if waiting.freeSlotCount <= 0 {
		// A bundle in progress may yet be rejected or discarded, which returns its slot.
		if !gateway.hasBundleInProgress(hospital) {
			for _, member := range ready {
				gateway.dropMember(member, gateway.refuseAsExhausted())
			}
		}
		return false
	}
	sealTime, isScheduled := computeSealTime(waiting, gateway.getWindow())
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

func (gateway *Gateway) hasBundleInProgress(hospital int) bool {
	return slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
		return sealed.hospital == hospital && sealed.state != bundleFinalized
	})
}

func (gateway *Gateway) sealMembers(hospital int, members []*Member) {
	slices.SortFunc(members, func(left, right *Member) int { return cmp.Compare(left.workstation, right.workstation) })
	sealed := &bundle{hospital: hospital, members: members}
	for _, member := range members {
		member.setState(memberSealed)
		member.bundle = sealed
	}
	sealed.content = gateway.newContent(gateway, sealed)
	gateway.bundles = append(gateway.bundles, sealed)
	sealed.content.startPreparation()
}

func (gateway *Gateway) describeBacklog(hospital int) (ready []*Member, waiting backlog) {
	waiting = backlog{
		timeoutFactor: gateway.TimeoutFactor,
		history:       gateway.histories[hospital],
		missingCount:  gateway.Progress.CountMissing(hospital),
		expectedCount: gateway.Progress.CountExpected(hospital),
		maxSize:       gateway.maxBundleSize,
		freeSlotCount: gateway.countFreeSlots(hospital),
		isGuest:       gateway.isGuest(hospital),
	}
	now := gateway.Host.Now()
	for _, member := range gateway.members {
		switch {
		case member.hospital != hospital:
			continue
		case member.state == memberSealed:
		case member.state == memberReady:
			if len(ready) == 0 || member.readyAt.Before(waiting.oldest) {
				waiting.oldest = member.readyAt
			}
			if member.requestedAt.After(waiting.newest) {
				waiting.newest = member.requestedAt
			}
			waiting.isRebuilding = waiting.isRebuilding || member.isRebuilding
			ready = append(ready, member)
		case member.isArriving(now):
			waiting.activeCount++
		default:
			continue // A stalled upload counts as missing.
		}
		waiting.missingCount--
	}
	waiting.readyCount = len(ready)
	return ready, waiting
}

func (gateway *Gateway) estimateReceiptDelay(hospital int) time.Duration {
	phase := gateway.getWindow()
	sealWait := phase.getLength() / maxWaitDivisor
	if !gateway.isGuest(hospital) {
		// Another batch may take a slot while this update is uploaded.
		earliest := computeEarliestUse(gateway.countFreeSlots(hospital)-1, phase)
		sealWait = max(sealWait, earliest.Sub(gateway.Host.Now()))
	}
	return sealWait + max(gateway.TimeoutFactor.Scale(minReceiptAllowance), phase.getLength()/8)
}
