package aggregator

import (
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// SentSum is a shard sum that this validator has announced. It outlives its round, because k sums are the cheapest way
// to the model for a validator that is behind.
type SentSum struct {
	host      host.Host
	reference protocol.ShardSumReference
	message   wire.Message
	transfer  wire.Transfer
	// isSentTo has an element for each validator of the round.
	isSentTo map[identity.PublicKey]bool
}

func (aggregator *Aggregator) newSentSum(sum []uint32) *SentSum {
	state := aggregator.State
	sent := &SentSum{
		host:      aggregator.Host,
		reference: protocol.ShardSumReference{Round: state.Domain.Round, BatchCount: len(state.Batches)},
		isSentTo:  map[identity.PublicKey]bool{},
	}
	message := wire.NewMessage(wire.KindShardSum, sent.reference)
	sent.message = message.WithBody(field.AsBytes(sum)).WithTransfer(&sent.transfer)
	for _, key := range state.Committee.Keys {
		sent.isSentTo[key] = false
	}
	return sent
}

// GetSentSum returns nil unless this validator has announced its sum of all finalized batches.
func (aggregator *Aggregator) GetSentSum() *SentSum {
	if sent := aggregator.ownSum.sent; sent != nil && sent.reference.BatchCount == len(aggregator.State.Batches) {
		return sent
	}
	return nil
}

// HandleRequest answers a validator that asks for the sum of roundNumber, if sent is that sum. sent may be nil.
func (sent *SentSum) HandleRequest(from identity.PublicKey, roundNumber uint64) {
	if sent != nil && sent.reference.Round == roundNumber {
		sent.sendCopy(from)
	}
}

func (sent *SentSum) sendCopy(to identity.PublicKey) {
	switch isRepeated, isValidator := sent.isSentTo[to]; {
	case isRepeated:
		sent.host.Send(to, sent.message) // A peer can ask at will, so only its first copy has priority.
	case isValidator:
		sent.isSentTo[to] = true
		sent.host.Send(to, sent.message.WithPriority(wire.PriorityRound))
	}
}
