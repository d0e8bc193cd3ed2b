package custody

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Budgets of one gateway's check-in groups in a round. Those of its batches are settings.
const (
	OwnGroupBudget   = 16
	GuestGroupBudget = 16
)

// maxReturnsPerSlot bounds the disk and memory that a gateway can fill with batches that it has the ledger reject.
const maxReturnsPerSlot = 4

// Account identifies one budget: the own or the guest deliveries of one gateway in one phase.
type Account struct {
	Phase   protocol.Phase
	Gateway identity.GatewayIndex
	IsGuest bool
}

// GetBudget returns how many deliveries of the account a validator acknowledges.
func (account Account) GetBudget(settings *membership.Settings) int {
	switch {
	case account.Gateway.IsStandby() && account.IsGuest:
		return 0 // The close bound counts one chain for each standby.
	case account.Phase == protocol.PhaseCheckIn && account.IsGuest:
		return GuestGroupBudget
	case account.Phase == protocol.PhaseCheckIn:
		return OwnGroupBudget
	case account.IsGuest:
		return settings.GuestBatchBudget
	default:
		return settings.OwnBatchBudget
	}
}

// Usage counts the deliveries of one account against its Budget.
type Usage struct {
	Budget                       int
	deliveryCount, rejectedCount int
}

// Add counts one delivery. isRejected states that the ledger has rejected it, or can no longer accept it.
func (usage *Usage) Add(isRejected bool) {
	usage.deliveryCount++
	if isRejected {
		usage.rejectedCount++
	}
}

// CountFreeSlots returns how much of the budget is left. A rejection returns its slot.
func (usage *Usage) CountFreeSlots() int {
	return usage.Budget - usage.deliveryCount + min(usage.rejectedCount, maxReturnsPerSlot*usage.Budget)
}

func (custodian *Custodian) computeUsage(account Account) Usage {
	usage := Usage{Budget: account.GetBudget(&custodian.State.Membership.Settings)}
	for _, held := range custodian.holdings {
		if held.account == account {
			usage.Add(held.isUnacceptable)
		}
	}
	return usage
}

// ListDeliveries returns the account of each delivery of gateway that this validator holds, by subject.
func (custodian *Custodian) ListDeliveries(gateway identity.GatewayIndex) map[wire.Digest]Account {
	accounts := map[wire.Digest]Account{}
	for subject, held := range custodian.holdings {
		if held.account.Gateway == gateway {
			accounts[subject] = held.account
		}
	}
	return accounts
}
