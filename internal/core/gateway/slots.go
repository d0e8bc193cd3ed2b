package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Limits of one gateway's check-in groups in a round. Those of its batches are settings.
const (
	OwnGroupLimit    = 16
	RemoteGroupLimit = 16
)

// maxBudgetFactor bounds the disk and memory that a gateway can fill, also with batches that it has the ledger reject.
const maxBudgetFactor = 5

// Account identifies one limit: the own or the remote deliveries of one gateway in one phase.
type Account struct {
	Phase    protocol.Phase
	Gateway  identity.GatewayIndex
	IsRemote bool
}

// GetSlotLimit returns how many deliveries of the account a validator acknowledges, apart from rejected ones. It keeps
// the default number of batches however many members join: a gateway cannot tell a pause from the last arrival, so it
// needs spare slots.
func (account Account) GetSlotLimit(context *round.Context) int {
	if account.Phase == protocol.PhaseCheckIn || account.IsRemote {
		return account.GetBudget(context)
	}
	minLimit := min(context.Study.Settings.OwnBatchLimit, membership.GetDefaultSettings("exact").OwnBatchLimit)
	quota := context.Membership.Hospitals[account.Gateway.GetHospital()].Quota
	return max(account.GetBudget(context), minLimit, 1+quota/membership.MaxBatchSize)
}

// GetBudget returns the account's share of the deliveries for which a validator's link and disk are sized.
func (account Account) GetBudget(context *round.Context) int {
	settings := &context.Study.Settings
	switch {
	case context.Committee.IsLightGateway(account.Gateway) && account.IsRemote:
		return 0 // The close bound counts one chain for each light gateway.
	case account.Phase == protocol.PhaseCheckIn && account.IsRemote:
		return RemoteGroupLimit
	case account.Phase == protocol.PhaseCheckIn:
		return membership.ScaleLimit(context.Membership.Hospitals, OwnGroupLimit)
	case account.IsRemote:
		return settings.RemoteBatchLimit
	default:
		return membership.ScaleLimit(context.Membership.Hospitals, settings.OwnBatchLimit)
	}
}

// Usage counts the deliveries of one account.
type Usage struct {
	// SlotLimit applies to the deliveries that are not rejected, and deliveryLimit to all.
	SlotLimit, deliveryLimit     int
	DeliveryCount, rejectedCount int
	// IsSlotShared states that the next delivery needs no slot of its own.
	IsSlotShared bool
}

// NewUsage returns the usage of account before its first delivery.
func (account Account) NewUsage(context *round.Context) Usage {
	slotLimit := account.GetSlotLimit(context)
	return Usage{SlotLimit: slotLimit, deliveryLimit: max(slotLimit, maxBudgetFactor*account.GetBudget(context))}
}

// CountSpareDeliveries returns how many deliveries of account the ledger may reject before that costs a slot.
func (account Account) CountSpareDeliveries(context *round.Context) int {
	usage := account.NewUsage(context)
	return usage.deliveryLimit - usage.SlotLimit
}

// Add counts one delivery. isRejected states that the ledger has rejected it, or can no longer accept it.
func (usage *Usage) Add(isRejected bool) {
	usage.DeliveryCount++
	if isRejected {
		usage.rejectedCount++
	}
}

// CountFreeSlots returns how much of the limit is left. A rejection returns its slot.
func (usage *Usage) CountFreeSlots() int {
	if usage.IsSlotShared {
		return usage.deliveryLimit - usage.DeliveryCount
	}
	return min(usage.SlotLimit+usage.rejectedCount, usage.deliveryLimit) - usage.DeliveryCount
}

// slotCounter counts the deliveries that the validators still acknowledge.
type slotCounter struct {
	*environment
	bundles *bundleList
	// deliveries holds the account of each delivered subject.
	deliveries map[wire.Digest]Account
	// replacedCommitments holds those of the deliveries that were canceled for a replacement.
	replacedCommitments map[wire.Digest]*protocol.BatchCommitment
	// earlierSlotCounts holds, from the first delivery of an account on, the slots that were used before a restart.
	earlierSlotCounts map[Account]int
	// isExhausted marks the accounts that the validators say are spent.
	isExhausted map[Account]bool
}

func (slots *slotCounter) chargeDelivery(hospital identity.HospitalIndex, subject wire.Digest) {
	account := slots.getAccount(hospital)
	slots.earlierSlotCounts[account] = slots.countEarlierSlots(account)
	slots.deliveries[subject] = account
}

// countFreeSlots returns how many more bundles of hospital the validators would acknowledge.
func (slots *slotCounter) countFreeSlots(hospital identity.HospitalIndex) int {
	account := slots.getAccount(hospital)
	if slots.isExhausted[account] || slots.isReplacingSplitBatch(hospital) {
		return 0
	}
	usage := account.NewUsage(slots.Round)
	for subject, charged := range slots.deliveries {
		if charged == account {
			usage.Add(slots.isRejected(subject))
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

// isRejected reports whether the validators have returned the slot of subject. A replaced batch gets no verdict, and
// keeps its slot until the ledger accepts a sibling.
func (slots *slotCounter) isRejected(subject wire.Digest) bool {
	if commitment := slots.replacedCommitments[subject]; commitment != nil {
		return round.GetBatchStatus(slots.Progress, subject, commitment) == round.BatchUnacceptable
	}
	return slots.Progress.GetVerdict(subject) == round.VerdictRejected
}

// getSlotLimit returns the slots of account whose certificates fit the gateway's ledger quota.
func (slots *slotCounter) getSlotLimit(account Account) int {
	if slots.Round.Committee.IsLightGateway(slots.Index) {
		return min(account.GetSlotLimit(slots.Round), mempool.MaxLightBatchCount)
	}
	return min(account.GetSlotLimit(slots.Round), mempool.MaxBatchCount)
}

// countEarlierSlots returns the slots of account that earlier processes have used. The validators know that, but their
// count includes the deliveries of this process once it has made any.
func (slots *slotCounter) countEarlierSlots(account Account) int {
	if count, isFixed := slots.earlierSlotCounts[account]; isFixed {
		return count
	}
	count := slots.Peers.CountUsedSlots(slots.Round.Committee, slots.Round.Domain.Round, slots.Phase, account.IsRemote)
	if slots.isOnlyGateway() {
		// These workstations have no other gateway. If the restart has interrupted the last bundle, validators need no
		// further slot for an equal one, or for a batch that replaces it.
		return min(count, max(0, slots.getSlotLimit(account)-slots.countRequiredBatches(slots.Hospital)))
	}
	return count
}

func (slots *slotCounter) isOnlyGateway() bool {
	hospital := &slots.Round.Membership.Hospitals[slots.Hospital]
	return hospital.IsMember && !hospital.Standby.IsEnrolled()
}

// isReplacingSplitBatch reports whether a bundle in progress may replace batches that a restart has interrupted. The
// validators return their slots, which the next part needs, only when the ledger accepts it.
func (slots *slotCounter) isReplacingSplitBatch(hospital identity.HospitalIndex) bool {
	return slots.Roster.GetSplitCount() > 0 && slots.isOnlyGateway() && slots.bundles.hasBundleInProgress(hospital) &&
		slots.countEarlierSlots(slots.getAccount(hospital)) > 0
}

// hasSlotFor reports whether a new submission of hospital may expect a slot.
func (slots *slotCounter) hasSlotFor(hospital identity.HospitalIndex) bool {
	// A refusal would send an own update across the link that the last batch still needs.
	return slots.countFreeSlots(hospital) > 0 ||
		!slots.isRemote(hospital) && slots.bundles.hasBundleInProgress(hospital)
}
