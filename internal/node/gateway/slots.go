package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// slotCounter counts the deliveries that the validators still acknowledge.
type slotCounter struct {
	*environment
	bundles *bundleList
	// deliveries holds the account of each delivered subject.
	deliveries map[wire.Digest]custody.Account
	// earlierSlotCounts holds, from the first delivery of an account on, the slots that were used before a restart.
	earlierSlotCounts map[custody.Account]int
	// isExhausted marks the accounts that the validators say are spent.
	isExhausted map[custody.Account]bool
}

func (slots *slotCounter) chargeDelivery(hospital identity.HospitalIndex, subject wire.Digest) {
	account := slots.getAccount(hospital)
	slots.earlierSlotCounts[account] = slots.countEarlierSlots(account)
	slots.deliveries[subject] = account
}

// countFreeSlots returns how many more bundles of hospital the validators would acknowledge.
func (slots *slotCounter) countFreeSlots(hospital identity.HospitalIndex) int {
	account := slots.getAccount(hospital)
	if slots.isExhausted[account] {
		return 0
	}
	usage := account.NewUsage(slots.Round)
	for subject, charged := range slots.deliveries {
		if charged == account {
			usage.Add(slots.Progress.GetVerdict(subject) == round.VerdictRejected)
		}
	}
	for _, sealed := range slots.bundles.live {
		if !sealed.isDelivered() && slots.getAccount(sealed.hospital) == account {
			usage.Add(false)
		}
	}
	unusableCount := account.GetSlotLimit(slots.Round) - slots.getSlotLimit(account)
	return usage.CountFreeSlots() - unusableCount - slots.countEarlierSlots(account)
}

// getSlotLimit returns the slots of account whose certificates fit the gateway's ledger quota.
func (slots *slotCounter) getSlotLimit(account custody.Account) int {
	if slots.Round.Committee.IsLightGateway(slots.Index) {
		return min(account.GetSlotLimit(slots.Round), mempool.MaxLightBatchCount)
	}
	return min(account.GetSlotLimit(slots.Round), mempool.MaxBatchCount)
}

// countEarlierSlots returns the slots of account that earlier processes have used. The validators know that, but their
// count includes the deliveries of this process once it has made any.
func (slots *slotCounter) countEarlierSlots(account custody.Account) int {
	if count, isFixed := slots.earlierSlotCounts[account]; isFixed {
		return count
	}
	count := slots.Peers.CountUsedSlots(slots.Round.Committee, slots.Round.Domain.Round, slots.Phase, account.IsRemote)
	hospital := &slots.Round.Membership.Hospitals[slots.Hospital]
	if hospital.IsMember && !hospital.Standby.IsEnrolled() {
		// These workstations have no other gateway. If the restart has interrupted the last bundle, validators need no
		// further slot for an equal one, or for a batch that replaces it.
		return min(count, max(0, slots.getSlotLimit(account)-1))
	}
	return count
}

// hasSlotFor reports whether a new member of hospital may expect a slot.
func (slots *slotCounter) hasSlotFor(hospital identity.HospitalIndex) bool {
	// A refusal would send an own update across the link that the last batch still needs.
	return slots.countFreeSlots(hospital) > 0 ||
		!slots.isRemote(hospital) && slots.bundles.hasBundleInProgress(hospital)
}
