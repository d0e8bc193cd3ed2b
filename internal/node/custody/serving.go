package custody

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// repairAccount holds what one peer has been served with priority.
type repairAccount struct {
	batches   map[wire.Digest]bool
	hospitals map[identity.HospitalIndex]bool
}

// chargeRepair returns the priority of the answer to a request for the shard of batch. A validator of the connected
// quorum needs each head that it has not signed once, and only from the gateways of the hospitals outside that
// quorum. Nothing else has priority, so a flood of requests cannot slow those repairs.
func (custodian *Custodian) chargeRepair(from identity.GatewayIndex, batch wire.Digest) wire.Priority {
	state := custodian.State
	position := slices.IndexFunc(state.Heads, func(head *round.Batch) bool { return head.Digest == batch })
	if position < 0 || state.Committee.IsLightGateway(from) ||
		state.Heads[position].IsSignedBy(from.GetHospital().GetValidator()) {
		return wire.PriorityDefault
	}
	if custodian.repairAccounts == nil {
		custodian.repairAccounts = map[identity.GatewayIndex]repairAccount{}
	}
	account, isKnown := custodian.repairAccounts[from]
	if !isKnown {
		account = repairAccount{batches: map[wire.Digest]bool{}, hospitals: map[identity.HospitalIndex]bool{}}
		custodian.repairAccounts[from] = account
	}
	hospital := state.Heads[position].GetCommitment().Gateway.GetHospital()
	maxHospitalCount := len(state.Membership.Hospitals) - state.Committee.GetQuorum()
	if account.batches[batch] || !account.hospitals[hospital] && len(account.hospitals) == maxHospitalCount {
		return wire.PriorityDefault
	}
	account.batches[batch] = true
	account.hospitals[hospital] = true
	return wire.PriorityRound
}
