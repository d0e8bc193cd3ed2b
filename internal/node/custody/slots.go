package custody

import (
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/protocol"
)

func (custodian *Custodian) computeUsage(account gateway.Account) gateway.Usage {
	usage := account.NewUsage(custodian.State.Context)
	for _, held := range custodian.deliveries {
		if held.account == account {
			usage.Add(held.isUnacceptable)
		}
	}
	return usage
}

// replacesMemberBatch reports whether commitment, which may be nil, has the parent of a pending batch of a member's
// gateway, as after its restart. The ledger accepts only one of them, and limitMemberShards bounds their memory.
func (custodian *Custodian) replacesMemberBatch(account gateway.Account, commitment *protocol.BatchCommitment) bool {
	if commitment == nil || custodian.State.Committee.HasValidator(account.Gateway.GetHospital()) {
		return false
	}
	for _, held := range custodian.deliveries {
		if held.account == account && !held.isUnacceptable && held.commitment.Parent == commitment.Parent {
			return true
		}
	}
	return false
}

// CountUsedSlots returns how much of each limit is used, as far as this validator knows.
func (custodian *Custodian) CountUsedSlots() map[gateway.Account]int {
	counts := map[gateway.Account]int{}
	for _, held := range custodian.deliveries {
		if !held.isUnacceptable {
			counts[held.account]++
		}
	}
	// A quorum has charged each accepted batch, even if its shard never arrived here.
	for _, batch := range custodian.State.Batches {
		if !custodian.IsHeld(batch.Digest) {
			commitment := batch.GetCommitment()
			isRemote := commitment.Hospital != commitment.Gateway.GetHospital()
			counts[gateway.Account{Phase: protocol.PhaseSubmit, Gateway: commitment.Gateway, IsRemote: isRemote}]++
		}
	}
	return counts
}
