package byzantine

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// hostFloodDivisor shrinks the flood that passes through the host, so that a simulation stays fast.
const hostFloodDivisor = 128

// sendStatus adds the next costly messages to a heartbeat. It is the part of scenario.Flood that needs no socket.
func (faulty *faultyHost) sendStatus(peer int, message wire.Message) {
	const messagesPerHeartbeat = 5
	faulty.sendTo(peer, message)
	status := decodeOwn[peers.Status](message.Header)
	previous := faulty.status.Swap(status)
	if !faulty.takeOpportunity(scenario.Flood) {
		return
	}
	if len(faulty.unsentFlood) < messagesPerHeartbeat || previous.Round != status.Round {
		faulty.unsentFlood = faulty.listCostlyMessages(status, hostFloodDivisor)
	}
	sent := faulty.unsentFlood[:messagesPerHeartbeat]
	for _, costly := range sent {
		faulty.sendTo(peer, costly)
		faulty.countAction(scenario.Flood, "messages")
	}
	faulty.unsentFlood = slices.Concat(faulty.unsentFlood[messagesPerHeartbeat:], sent)
}

// listCostlyMessages returns the messages that cost their receiver most, with all lengths divided by divisor.
func (adversary *Adversary) listCostlyMessages(status *peers.Status, divisor int) []wire.Message {
	return slices.Concat(
		adversary.listFetchRequests(status, divisor), adversary.listCostlyPayloads(status.Round, divisor),
		adversary.listCostlyDeliveries(status.Round, divisor), adversary.listNullMessages(divisor),
	)
}

func (adversary *Adversary) newEnvelope(kind wire.Kind, value any) wire.Message {
	return consensus.NewMessage(kind, adversary.committee.Epoch, value)
}

// listFetchRequests returns valid requests whose answers take disk reads, memory or egress.
func (adversary *Adversary) listFetchRequests(status *peers.Status, divisor int) []wire.Message {
	var locators []ledger.Locator
	inventory := ledger.Inventory{Height: status.Height}
	for index := range safety.MaxBlockPayloadCount / divisor {
		digest := wire.HashBytes(wire.Encode(index))
		locators = append(locators, ledger.Locator{Height: status.Height, Digest: digest})
		inventory.Digests = append(inventory.Digests, digest)
	}
	messages := []wire.Message{
		adversary.newEnvelope(ledger.KindPayloadRequest, locators),
		adversary.newEnvelope(ledger.KindPayloadRequest, adversary.listOrderedPayloads()),
		adversary.newEnvelope(ledger.KindInventory, inventory),
		adversary.newEnvelope(ledger.KindBlockRequest, ledger.BlockRequest{Height: max(status.Height, 20) - 20}),
		adversary.newEnvelope(consensus.KindStatus, consensus.Status{IsQuery: true}),
		adversary.newEnvelope(consensus.KindRecoveryRequest, consensus.Nonce{}),
		wire.NewMessage(wire.KindCheckpointSignature, checkpoint.Signature{
			Epoch: status.Epoch, Size: 1, IsRetry: true,
		}),
		wire.NewMessage(wire.KindStripeRequest, protocol.StripeReference{Round: status.Round - 1}),
		// Requests of one kind alternate, because a validator ignores the repetition of the last one.
		wire.NewMessage(wire.KindArtifactRequest, artifact.Request{Digest: adversary.genesis.Model, IsPacked: true}),
		wire.NewMessage(wire.KindSnapshotRequest, catchup.SnapshotRequest{}),
		wire.NewMessage(wire.KindArtifactRequest, artifact.Request{}),
		wire.NewMessage(wire.KindSnapshotRequest, catchup.SnapshotRequest{Round: status.Round - 1}),
	}
	// A validator drops an answer that it has still queued, but not one with other columns.
	for first := range 2 {
		stripes := protocol.StripeRange{First: first, End: protocol.CountStripes(adversary.layout.ParameterCount)}
		request := protocol.ShardSumReference{Round: status.Round, Stripes: stripes}
		messages = append(messages, wire.NewMessage(wire.KindShardSumRequest, request))
	}
	// Each ended round has credited at least half of the workstations.
	logSize := 2 + int64(status.Round-1)*int64(len(adversary.genesis.Membership.Workstations)/2)
	for start := range int64(2) {
		request := catchup.EntriesRequest{Start: start, TreeSize: logSize}
		messages = append(messages, wire.NewMessage(wire.KindEntriesRequest, request))
	}
	return messages
}

// listCostlyPayloads returns payloads that take hashing, signature checks, decoding or ledger space.
func (adversary *Adversary) listCostlyPayloads(round uint64, divisor int) (messages []wire.Message) {
	sign := func(kind protocol.PayloadKind, body any) protocol.Payload {
		payload := protocol.Payload{
			Epoch: adversary.committee.Epoch, Round: round, Author: adversary.author, Kind: kind,
		}
		return adversary.signPayload(payload, body)
	}
	forged := slices.Repeat([]protocol.Payload{sign(protocol.PayloadResult, nil)}, safety.MaxBlockPayloadCount/divisor)
	for index := range forged {
		forged[index].Author = identity.ValidatorIndex(index % len(adversary.committee.Keys))
		forged[index].Body = wire.Encode(index)
	}
	checkIns := map[string]any{"Group": map[string]any{"CheckIns": newNulls(divisor)}}
	lists := [][]protocol.Payload{
		forged,
		{sign(protocol.PayloadCheckIns, checkIns)},
		{sign(protocol.PayloadGovernance, map[string]any{"Action": newNullTensorAction(100_000 / divisor)})},
	}
	if adversary.isStealthy() {
		// These are valid, so the ledger orders them until the author's quota is spent.
		lists = nil
		for index := range 3 {
			shares := make([]byte, protocol.MaxPayloadBodyBytes/divisor-100-index)
			lists = append(lists, []protocol.Payload{sign(protocol.PayloadRecovery, protocol.Recovery{Shares: shares})})
		}
	}
	for _, payloads := range lists {
		messages = append(messages, adversary.newEnvelope(ledger.KindPayloads, payloads))
	}
	return messages
}

// listCostlyDeliveries returns deliveries that are verified in round, and deferred for the next one.
func (adversary *Adversary) listCostlyDeliveries(round uint64, divisor int) (messages []wire.Message) {
	count := protocol.MaxGroupSize / divisor
	threshold := adversary.committee.GetThreshold()
	scheme := escrow.Scheme{Threshold: threshold, MaskLayerCount: 1}
	checkIn := protocol.CheckIn{Commitments: make([]byte, scheme.GetCommitmentsLength())}
	group := protocol.CheckInDelivery{Ciphertexts: slices.Repeat([][]byte{make([]byte, 2<<10)}, count)}
	group.Group = protocol.CheckInGroup{
		Gateway: adversary.author.GetGateway(), CheckIns: slices.Repeat([]protocol.CheckIn{checkIn}, count),
	}
	group.Proofs = slices.Grow(group.Proofs, count)[:count]
	shard := make([]byte, 4*adversary.layout.GetShardLength())
	for group.Round = round; group.Round <= round+1; group.Round++ {
		messages = append(messages, wire.NewMessage(wire.KindCheckInDelivery, group),
			wire.NewMessage(wire.KindShardDelivery, protocol.ShardDelivery{Round: group.Round}).WithBody(shard))
	}
	return messages
}

// listNullMessages returns the largest frames, with arrays of nulls that each decode to a whole element.
func (adversary *Adversary) listNullMessages(divisor int) []wire.Message {
	if adversary.isStealthy() {
		return nil
	}
	nulls := newNulls(divisor)
	delivery := map[string]any{"Group": map[string]any{"CheckIns": nulls}, "Ciphertexts": nulls, "Proofs": nulls}
	return []wire.Message{
		adversary.newEnvelope(ledger.KindBlocks, []any{slices.Repeat([]any{[]any{nil, nulls}}, 63), nil}),
		adversary.newEnvelope(consensus.KindTimeout, []any{nil, nil, nulls}),
		wire.NewMessage(wire.KindCheckInDelivery, delivery),
		wire.NewMessage(wire.KindEntries, map[string]any{"Entries": nulls, "Proof": nulls}),
		wire.NewMessage(wire.KindSnapshot, map[string]any{"Epochs": nulls}).WithBody(make([]byte, 64<<20/divisor)),
	}
}

// isStealthy tells the two kinds of flooder apart. One with an even index sends only what is within all size limits
// and earns no ban. The others also send what is invalid, and read nothing from their peers.
func (adversary *Adversary) isStealthy() bool { return adversary.self%2 == 0 }

// newNulls returns the longest array that wire.Decode accepts, with its length divided by divisor.
func newNulls(divisor int) cbor.RawMessage { return wire.Encode(make([]any, 1<<18/divisor)) }

func newNullTensorAction(tensorCount int) any {
	change := map[string]any{"manifest": map[string]any{"tensors": make([]any, tensorCount)}}
	return map[string]any{"Propose": map[string]any{"change": change}}
}

// noteProposal remembers the payloads of recent proposals, to request them again.
func (adversary *Adversary) noteProposal(message wire.Message) {
	const retainedBlockCount = 20
	envelope, err := wire.Decode[consensus.Envelope[consensus.Proposal]](message.Header)
	if err != nil {
		return
	}
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	block := &envelope.Value.Block
	adversary.orderedPayloads = slices.DeleteFunc(adversary.orderedPayloads, func(locator ledger.Locator) bool {
		return locator.Height+retainedBlockCount < block.Header.Height
	})
	for _, reference := range block.References {
		locator := ledger.Locator{Height: block.Header.Height, Digest: reference.Digest}
		adversary.orderedPayloads = append(adversary.orderedPayloads, locator)
	}
}

func (adversary *Adversary) listOrderedPayloads() []ledger.Locator {
	adversary.mutex.Lock()
	defer adversary.mutex.Unlock()
	return slices.Clone(adversary.orderedPayloads[:min(len(adversary.orderedPayloads), safety.MaxBlockPayloadCount)])
}
