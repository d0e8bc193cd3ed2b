package custody

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// splitDelivery is the half of a protocol.ShardDelivery that has arrived first. Nothing in it is verified.
type splitDelivery struct {
	header *protocol.ShardDelivery
	shard  []byte
}

// joinDelivery returns the whole delivery once it has arrived, and otherwise nil. It keeps one half for each gateway of
// a validator's hospital, and none for members, which are too many. A probe finds a dropped half missing.
func (custodian *Custodian) joinDelivery(
	from identity.GatewayIndex, header *protocol.ShardDelivery, shard []byte,
) (*protocol.ShardDelivery, []byte) {
	if !header.IsDraft() && len(shard) > 0 {
		return header, shard
	}
	first, isFound := custodian.splitDeliveries[from]
	if !isFound || first.header.IsDraft() == header.IsDraft() ||
		first.header.Manifest.Commitment.Root != header.Manifest.Commitment.Root {
		if custodian.State.Committee.HasValidator(from.GetHospital()) {
			custodian.splitDeliveries[from] = splitDelivery{header, shard}
		}
		return nil, nil
	}
	delete(custodian.splitDeliveries, from)
	if header.IsDraft() {
		return first.header, shard
	}
	return header, first.shard
}
