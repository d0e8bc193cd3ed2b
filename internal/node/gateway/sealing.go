package gateway

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func (gateway *Gateway) getAccount(hospital int) custody.Account {
	return custody.Account{Phase: gateway.phase, Gateway: uint16(gateway.Self), IsGuest: hospital != gateway.Self}
}

// countFreeSlots returns how many more bundles of hospital the validators would acknowledge.
func (gateway *Gateway) countFreeSlots(hospital int) int {
	account := gateway.getAccount(hospital)
	if gateway.isExhausted[account] {
		return 0
	}
	count := gateway.Custodian.GetBudget(account) - gateway.Custodian.CountUsedSlots(account)
	for _, sealed := range gateway.bundles {
		isCounted := sealed.delivery != nil &&
			(gateway.Custodian.IsHeld(sealed.delivery.subject) ||
				gateway.State.GetVerdict(sealed.delivery.subject) == round.VerdictRejected)
		if !isCounted && gateway.getAccount(sealed.hospital) == account {
			count--
		}
	}
	return count
}

// listWaitingHospitals returns the hospitals that have an unsealed member, in order of arrival.
func (gateway *Gateway) listWaitingHospitals() []int {
	var hospitals []int
	for _, member := range gateway.members {
		if member.bundle == nil && !slices.Contains(hospitals, member.hospital) {
			hospitals = append(hospitals, member.hospital)
		}
	}
	return hospitals
}

// hasSlotFor reports whether a slot is free for hospital after each other waiting guest hospital has taken one.
func (gateway *Gateway) hasSlotFor(hospital int) bool {
	count := gateway.countFreeSlots(hospital)
	for _, other := range gateway.listWaitingHospitals() {
		if hospital != gateway.Self && other != gateway.Self && other != hospital {
			count--
		}
	}
	return count > 0
}

func (gateway *Gateway) getWindow() window {
	start, deadline := gateway.Timer.GetWindow()
	return window{start: start, deadline: deadline, isDue: gateway.Timer.IsDue()}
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
		// A bundle in progress may yet be rejected or dissolved, which returns its slot.
		if !slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
			return sealed.hospital == hospital && len(sealed.members) > 0
		}) {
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
	sealed := &bundle{hospital: hospital, members: ready[:min(len(ready), waiting.maxSize)]}
	slices.SortFunc(sealed.members, func(left, right *Member) int {
		return cmp.Compare(left.workstation, right.workstation)
	})
	for _, member := range sealed.members {
		member.bundle = sealed
	}
	gateway.bundles = append(gateway.bundles, sealed)
	if gateway.phase == protocol.PhaseCheckIn {
		gateway.deliverGroup(sealed)
	} else {
		gateway.draftBatch(sealed)
	}
	return true
}

func (gateway *Gateway) describeBacklog(hospital int) (ready []*Member, waiting backlog) {
	waiting = backlog{
		timeoutFactor: gateway.TimeoutFactor,
		history:       gateway.histories[hospital],
		missingCount:  gateway.State.CountMissing(hospital),
		expectedCount: gateway.State.CountExpected(hospital),
		maxSize:       protocol.MaxGroupSize,
		freeSlotCount: gateway.countFreeSlots(hospital),
		isGuest:       hospital != gateway.Self,
	}
	if gateway.phase == protocol.PhaseSubmit {
		waiting.maxSize = gateway.State.Membership.Settings.MaxBatchSize
	}
	now := gateway.Host.Now()
	for _, member := range gateway.members {
		switch {
		case member.hospital != hospital:
			continue
		case member.bundle != nil:
		case !member.arrivedAt.IsZero():
			if len(ready) == 0 || member.arrivedAt.Before(waiting.oldest) {
				waiting.oldest = member.arrivedAt
			}
			if member.offeredAt.After(waiting.newest) {
				waiting.newest = member.offeredAt
			}
			waiting.isRebuilding = waiting.isRebuilding || member.isRebuilding
			ready = append(ready, member)
		case member.upload == nil || !member.upload.isStalled(now):
			waiting.activeCount++
		default:
			continue // A stalled upload counts as missing.
		}
		waiting.missingCount--
	}
	waiting.readyCount = len(ready)
	return ready, waiting
}
