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

// maxReturnsPerSlot bounds the disk and memory that a gateway can fill with batches that it has the ledger reject.
const maxReturnsPerSlot = 4

// Account identifies one limit: the own or the remote deliveries of one gateway in one phase.
type Account struct {
	Phase    protocol.Phase
	Gateway  identity.GatewayIndex
	IsRemote bool
}

// GetSlotLimit returns how many deliveries of the account a validator acknowledges.
func (account Account) GetSlotLimit(context *round.Context) int {
	settings := &context.Membership.Settings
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

// Usage counts the deliveries of one account against its Limit.
type Usage struct {
	Limit                        int
	deliveryCount, rejectedCount int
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
	return usage.Limit - usage.deliveryCount + min(usage.rejectedCount, maxReturnsPerSlot*usage.Limit)
}

func (custodian *Custodian) computeUsage(account Account) Usage {
	usage := Usage{Limit: account.GetSlotLimit(custodian.State.Context)}
	for _, held := range custodian.holdings {
		if held.account == account {
			usage.Add(held.isUnacceptable)
		}
	}
	return usage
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
