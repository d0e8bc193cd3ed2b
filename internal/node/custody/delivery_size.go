package custody

import (
	"fmt"
	"math/bits"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/wire"
)

// CheckDelivery checks the sender, the members and the size of a delivery's header. It needs the roster.
func (custodian *Custodian) CheckDelivery(from identity.GatewayIndex, delivery *protocol.ShardDelivery) error {
	if named := delivery.Manifest.Commitment.Gateway; named != from {
		return fmt.Errorf("batch names gateway %d, expected its sender %d", named, from)
	}
	if err := custodian.State.CheckBatchMembers(custodian.State.Roster, &delivery.Manifest); err != nil {
		return err
	}
	return custodian.checkDeliverySize(delivery)
}

// checkDeliverySize bounds the fields that round.Context.CheckBatchMembers does not. A delivery whose parent is unknown
// stays in memory without any other check.
func (custodian *Custodian) checkDeliverySize(delivery *protocol.ShardDelivery) error {
	state := custodian.State
	memberCount := len(delivery.Manifest.Countersignatures)
	sizeBytes := len(delivery.Proof)
	maxBytes := len(wire.Digest{}) * bits.Len(uint(len(state.Committee.Keys)))
	for _, countersignature := range delivery.Manifest.Countersignatures {
		sizeBytes += len(countersignature.Fingerprint)
		maxBytes += field.ElementSize * state.Layout.GetFingerprintLength()
	}
	if evidence := delivery.Evidence; evidence != nil {
		if len(evidence.Members) > memberCount {
			return fmt.Errorf("the evidence has %d members, expected %d", len(evidence.Members), memberCount)
		}
		sizeBytes += len(evidence.RowSketches)
		maxBytes += field.ElementSize * state.Layout.RowCount * normproof.SketchLength
		for index := range evidence.Members {
			sizeBytes += len(evidence.Members[index].Proof)
			maxBytes += normproof.ProofLength
		}
	}
	if sizeBytes > maxBytes {
		return fmt.Errorf("the delivery has %d bytes of proofs, fingerprints and sketches, expected at most %d",
			sizeBytes, maxBytes)
	}
	return nil
}
