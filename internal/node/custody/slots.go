package custody

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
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
	// slotLimit applies to the deliveries that are not rejected, and deliveryLimit to all.
	slotLimit, deliveryLimit     int
	deliveryCount, rejectedCount int
	// isSlotShared states that the next delivery needs no slot of its own.
	isSlotShared bool
}

// NewUsage returns the usage of account before its first delivery.
func (account Account) NewUsage(context *round.Context) Usage {
	slotLimit := account.GetSlotLimit(context)
	return Usage{slotLimit: slotLimit, deliveryLimit: max(slotLimit, maxBudgetFactor*account.GetBudget(context))}
}

// CountSpareDeliveries returns how many deliveries of account the ledger may reject before that costs a slot.
func (account Account) CountSpareDeliveries(context *round.Context) int {
	usage := account.NewUsage(context)
	return usage.deliveryLimit - usage.slotLimit
}

// Add counts one delivery. isRejected states that the ledger has rejected it, or can no longer accept it.
func (usage *Usage) Add(isRejected bool) {
	usage.deliveryCount++
	if isRejected {
		usage.rejectedCount++
	}
}

// CountFreeSlots returns how much of the limit is left. A rejection returns its slot.
func (usage *Usage) CountFreeSlots() int {
	if usage.isSlotShared {
		return usage.deliveryLimit - usage.deliveryCount
	}
	return min(usage.slotLimit+usage.rejectedCount, usage.deliveryLimit) - usage.deliveryCount
}

func (custodian *Custodian) computeUsage(account Account) Usage {
	usage := account.NewUsage(custodian.State.Context)
	for _, held := range custodian.holdings {
		if held.account == account {
			usage.Add(held.isUnacceptable)
		}
	}
	return usage
}

// replacesMemberBatch reports whether commitment, which may be nil, has the parent of a pending batch of a member's
// gateway, as after its restart. The ledger accepts only one of them, and limitMemberShards bounds their memory.
func (custodian *Custodian) replacesMemberBatch(account Account, commitment *protocol.BatchCommitment) bool {
	if commitment == nil || custodian.State.Committee.HasValidator(account.Gateway.GetHospital()) {
		return false
	}
	for _, held := range custodian.holdings {
		if held.account == account && !held.isUnacceptable && held.commitment.Parent == commitment.Parent {
			return true
		}
	}
	return false
}

// CountUsedSlots returns how much of each limit is used, as far as this validator knows.
func (custodian *Custodian) CountUsedSlots() map[Account]int {
	counts := map[Account]int{}
	for _, held := range custodian.holdings {
		if !held.isUnacceptable {
			counts[held.account]++
		}
	}
	// A quorum has charged each accepted batch, even if its shard never arrived here.
	for _, batch := range custodian.State.Batches {
		if !custodian.IsHeld(batch.Digest) {
			commitment := batch.GetCommitment()
			isRemote := commitment.Hospital != commitment.Gateway.GetHospital()
			counts[Account{Phase: protocol.PhaseSubmit, Gateway: commitment.Gateway, IsRemote: isRemote}]++
		}
	}
	return counts
}
