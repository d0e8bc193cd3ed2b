package gateway

import "tavora.example/fedledger/internal/wire"

// sendParts sends each validator its part of outgoing. The first q connected ones and a few spares have priority,
// since the certificate needs no more.
func (gateway *Gateway) sendParts(outgoing *delivery) {
	committee := gateway.Round.Committee
	// The spares keep one lossy connection or slow validator from delaying the certificate.
	neededCount := committee.GetQuorum() + committee.GetThreshold()/8
	// Each gateway starts at its own hospital's index, so that no validator receives from all of them at once.
	for offset := range outgoing.recipients {
		index := (int(gateway.Hospital.GetValidator()) + offset) % len(outgoing.recipients)
		target := &outgoing.recipients[index]
		target.message = target.message.WithCancellation(&outgoing.cancellation)
		priority := wire.PrioritySurplus
		if neededCount > 0 && gateway.Peers.IsConnected(committee.Keys[index]) {
			neededCount--
			priority = wire.PriorityQuorum
		}
		gateway.Host.Send(committee.Keys[index], target.message.WithPriority(priority))
	}
}

// cancelParentParts withdraws the unsent shards of the parent of a finalized batch. Only the head of a chain is summed,
// and a validator verifies a finalized batch without its parent.
func (sealed *bundle) cancelParentParts() {
	if sealed.parent != nil && sealed.parent.delivery != nil {
		sealed.parent.delivery.cancellation.Cancel()
	}
}
