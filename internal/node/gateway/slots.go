package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/round"
)

func (gateway *Gateway) getAccount(hospital identity.HospitalIndex) custody.Account {
	return custody.Account{Phase: gateway.Phase, Gateway: gateway.Index, IsGuest: gateway.isGuest(hospital)}
}

// countFreeSlots returns how many more bundles of hospital the validators would acknowledge.
func (gateway *Gateway) countFreeSlots(hospital identity.HospitalIndex) int {
	account := gateway.getAccount(hospital)
	if gateway.isExhausted[account] {
		return 0
	}
	usage := custody.Usage{Budget: account.GetBudget(gateway.Round)}
	for subject, charged := range gateway.deliveries {
		if charged == account {
			usage.Add(gateway.Progress.GetVerdict(subject) == round.VerdictRejected)
		}
	}
	for _, sealed := range gateway.bundles {
		if !sealed.isDelivered() && gateway.getAccount(sealed.hospital) == account {
			usage.Add(false)
		}
	}
	return usage.CountFreeSlots() - gateway.countEarlierSlots(account)
}

// countEarlierSlots returns the slots of account that earlier processes have used. The validators know that, but their
// count includes the deliveries of this process once it has made any.
func (gateway *Gateway) countEarlierSlots(account custody.Account) int {
	if count, isFixed := gateway.earlierSlotCounts[account]; isFixed {
		return count
	}
	return gateway.Peers.CountUsedSlots(gateway.Round.Committee, gateway.Round.Domain.Round, gateway.Phase,
		account.IsGuest)
}

// hasSlotFor reports whether a slot is free for hospital after each other waiting guest hospital has taken one.
func (gateway *Gateway) hasSlotFor(hospital identity.HospitalIndex) bool {
	count := gateway.countFreeSlots(hospital)
	if !gateway.isGuest(hospital) {
		// A refusal would send the update across the link that the last batch still needs.
		return count > 0 || gateway.hasBundleInProgress(hospital)
	}
	for _, other := range gateway.listWaitingHospitals() {
		if gateway.isGuest(other) && other != hospital {
			count--
		}
	}
	return count > 0
}
