package custody

import (
	"fmt"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// MinFreeDiskBytes is what the batches and spooled messages of members leave to the store and to updates.
	MinFreeDiskBytes = 1 << 30
	// criticalFreeDiskBytes is what even the first batches of members leave to the store.
	criticalFreeDiskBytes = 256 << 20
	// gatewaySpoolBytes holds the spooled messages of a gateway with 50 workstations, apart from their shard.
	gatewaySpoolBytes = 3 << 20
)

// checkDiskReserve returns an error if the disk has no room for a member's batch after deliveryCount earlier ones.
// Every shard stays until the round ends, and any number of members may be faulty. So a further batch needs room for
// one from each gateway on the roster. A gateway whose batches stay unordered needs more, so it is refused first.
// A finalized batch is no exception, because other validators can certify it. If it stays a head, it is repaired.
func (custodian *Custodian) checkDiskReserve(account gateway.Account, deliveryCount int) error {
	state := custodian.State
	isMemberBatch := account.Phase == protocol.PhaseSubmit &&
		!state.Committee.HasValidator(account.Gateway.GetHospital())
	if !isMemberBatch || custodian.MeasureFreeDiskBytes == nil {
		return nil
	}
	freeBytes, err := custodian.MeasureFreeDiskBytes()
	if err != nil {
		return err
	}
	shardBytes := field.ElementSize * state.Layout.GetShardLength()
	requiredBytes := criticalFreeDiskBytes + (custodian.countUnwrittenShards()+1)*shardBytes
	if deliveryCount > 0 {
		gatewayCount := len(state.Committee.Keys) + len(membership.ListLightGateways(state.Membership.Hospitals))
		// A spilled shard is on the disk twice, and one more may be in the spool.
		shardCount := 2*min(custodian.countExcessBatches(account), account.GetBudget(state.Context)) + 1
		requiredBytes = max(requiredBytes,
			MinFreeDiskBytes+gatewayCount*gatewaySpoolBytes+countRosterGateways(state)*shardCount*shardBytes)
	}
	if freeBytes < uint64(requiredBytes) {
		return fmt.Errorf("data_directory has %d bytes available, expected at least %d for batch %d of a member",
			freeBytes, requiredBytes, deliveryCount+1)
	}
	return nil
}

// countUnwrittenShards counts the admitted shards that the free space of the disk may not reflect yet.
func (custodian *Custodian) countUnwrittenShards() (count int) {
	for _, held := range custodian.liveBatches {
		if held.stored == nil && !held.isReleased && custodian.deliveries[held.subject] == held {
			count++
		}
	}
	return count
}

// countExcessBatches counts the deliveries of account that the ledger has not accepted, except for one, because an
// honest gateway does not wait for the finalization of its previous batch.
func (custodian *Custodian) countExcessBatches(account gateway.Account) int {
	count := 0
	for _, held := range custodian.deliveries {
		if held.account == account && custodian.State.GetVerdict(held.subject) != round.VerdictAccepted {
			count++
		}
	}
	return max(0, count-1)
}

// countRosterGateways counts one gateway for each hospital that has a workstation on the roster.
func countRosterGateways(state *round.State) (count int) {
	for hospital := range state.Membership.Hospitals {
		if state.CountExpected(identity.HospitalIndex(hospital)) > 0 {
			count++
		}
	}
	return count
}
