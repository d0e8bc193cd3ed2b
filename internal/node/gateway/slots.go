package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// slotBudget counts the deliveries that the validators still acknowledge.
type slotBudget struct {
	*environment
	members *memberList
	bundles *bundleList
	// deliveries holds the account of each delivered subject.
	deliveries map[wire.Digest]custody.Account
	// earlierSlotCounts holds, from the first delivery of an account on, the slots that were used before a restart.
	earlierSlotCounts map[custody.Account]int
	// isExhausted marks the budgets that the validators say are spent.
	isExhausted map[custody.Account]bool
}

func (budget *slotBudget) chargeDelivery(hospital identity.HospitalIndex, subject wire.Digest) {
	account := budget.getAccount(hospital)
	budget.earlierSlotCounts[account] = budget.countEarlierSlots(account)
	budget.deliveries[subject] = account
}

// countFreeSlots returns how many more bundles of hospital the validators would acknowledge.
func (budget *slotBudget) countFreeSlots(hospital identity.HospitalIndex) int {
	account := budget.getAccount(hospital)
	if budget.isExhausted[account] {
		return 0
	}
	usage := custody.Usage{Budget: account.GetBudget(budget.Round)}
	for subject, charged := range budget.deliveries {
		if charged == account {
			usage.Add(budget.Progress.GetVerdict(subject) == round.VerdictRejected)
		}
	}
	for _, sealed := range budget.bundles.live {
		if !sealed.isDelivered() && budget.getAccount(sealed.hospital) == account {
			usage.Add(false)
		}
	}
	return usage.CountFreeSlots() - budget.countEarlierSlots(account)
}

// countEarlierSlots returns the slots of account that earlier processes have used. The validators know that, but their
// count includes the deliveries of this process once it has made any.
func (budget *slotBudget) countEarlierSlots(account custody.Account) int {
	if count, isFixed := budget.earlierSlotCounts[account]; isFixed {
		return count
	}
	return budget.Peers.CountUsedSlots(budget.Round.Committee, budget.Round.Domain.Round, budget.Phase,
		account.IsGuest)
}

// hasSlotFor reports whether a slot is free for hospital after each other waiting guest hospital has taken one.
func (budget *slotBudget) hasSlotFor(hospital identity.HospitalIndex) bool {
	count := budget.countFreeSlots(hospital)
	if !budget.isGuest(hospital) {
		// A refusal would send the update across the link that the last batch still needs.
		return count > 0 || budget.bundles.hasBundleInProgress(hospital)
	}
	for _, other := range budget.members.listWaitingHospitals() {
		if budget.isGuest(other) && other != hospital {
			count--
		}
	}
	return count > 0
}
