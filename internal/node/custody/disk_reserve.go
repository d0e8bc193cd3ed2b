package custody

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// MinFreeDiskBytes is what the batches and spooled messages of members leave to the store and to updates.
	MinFreeDiskBytes = 1 << 30
	// gatewaySpoolBytes holds the spooled messages of a gateway with 50 workstations, apart from their shard.
	gatewaySpoolBytes = 3 << 20
)

// checkDiskReserve returns an error if the disk has no room for a member's batch after deliveryCount earlier ones.
// Every shard stays until the round ends, and any number of members may be faulty. So a further batch needs room for as
// many from each other gateway, and faulty members can neither fill the disk nor use up the budgets of honest ones.
func (custodian *Custodian) checkDiskReserve(account Account, deliveryCount int) error {
	state := custodian.State
	isMemberBatch := account.Phase == protocol.PhaseSubmit &&
		!state.Committee.HasValidator(account.Gateway.GetHospital())
	if !isMemberBatch || deliveryCount == 0 || custodian.MeasureFreeDiskBytes == nil {
		return nil
	}
	freeBytes, err := custodian.MeasureFreeDiskBytes()
	if err != nil {
		return err
	}
	hospitals := state.Membership.Hospitals
	gatewayCount := len(state.Committee.Keys) + len(membership.ListLightGateways(hospitals))
	// A spilled shard is on the disk twice, and one more may be in the spool.
	shardCount := 2*min(deliveryCount, account.GetBudget(state.Context)) + 1
	gatewayBytes := gatewaySpoolBytes + shardCount*field.ElementSize*state.Layout.GetShardLength()
	if requiredBytes := uint64(MinFreeDiskBytes + gatewayCount*gatewayBytes); freeBytes < requiredBytes {
		return fmt.Errorf("data_directory has %d bytes available, expected at least %d for batch %d of a member",
			freeBytes, requiredBytes, deliveryCount+1)
	}
	return nil
}
