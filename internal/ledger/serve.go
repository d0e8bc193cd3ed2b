package ledger

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// A response ends at the first commit proof, or the first payload, that reaches one of these limits.
const (
	maxResponseBlockCount     = 256
	maxResponseReferenceCount = 4 * safety.MaxBlockPayloadCount
	maxResponseBodyBytes      = safety.MaxBlockBodyBytes
)

// getArchive returns the archive of any epoch. Reading needs no keys.
func (instance *instance) getArchive(epoch uint64) archive {
	return archive{instance.archive.records, &identity.Committee{Ledger: instance.committee.Ledger, Epoch: epoch}}
}

// respondFromDisk sends the messages that read returns outside the event loop. It drops the request while *isReading.
func (instance *instance) respondFromDisk(to identity.PublicKey, isReading *bool, read func() []wire.Message) {
	if *isReading {
		return
	}
	*isReading = true
	instance.host.Go(func() func() {
		messages := read()
		return func() {
			*isReading = false
			for _, message := range messages {
				instance.host.Send(to, message)
			}
		}
	})
}

func (instance *instance) serveBlocks(from identity.PublicKey, message wire.Message) error {
	envelope, err := wire.DecodeHeader[consensus.Envelope[BlockRequest]](message)
	if err != nil {
		return err
	}
	request, archive := envelope.Value, instance.getArchive(envelope.Epoch)
	held := instance.chain.undecided[request.Missing.Digest]
	instance.respondFromDisk(from, &instance.ledger.peers.byKey[from].isReadingBlocks, func() []wire.Message {
		response := archive.readFinalizedBlocks(request.Height + 1)
		if response.Proof == nil {
			block := archive.readBlock(request.Missing.Height, request.Missing.Digest)
			if held != nil {
				block = held.Block
			}
			if block == nil {
				return nil
			}
			response.Blocks = []safety.Block{*block}
		}
		return []wire.Message{consensus.NewMessage(KindBlocks, envelope.Epoch, response)}
	})
	return nil
}

// readFinalizedBlocks returns the stored blocks from height up to a commit proof, or no blocks.
func (archive archive) readFinalizedBlocks(height uint64) Blocks {
	var response Blocks
	var blocks []safety.Block
	for referenceCount := 0; response.Proof == nil ||
		len(blocks) < maxResponseBlockCount && referenceCount < maxResponseReferenceCount; height++ {
		record := archive.readFinalized(height)
		if record == nil {
			break
		}
		blocks, referenceCount = append(blocks, record.Block), referenceCount+len(record.Block.References)
		if record.Proof != nil {
			response = Blocks{Blocks: blocks, Proof: record.Proof}
		}
	}
	return response
}

func (instance *instance) servePayloads(from identity.PublicKey, message wire.Message) error {
	envelope, err := wire.DecodeHeader[consensus.Envelope[[]Locator]](message)
	if err != nil {
		return err
	}
	if err := checkListLength(len(envelope.Value)); err != nil {
		return err
	}
	archive, held := instance.getArchive(envelope.Epoch), make([]*protocol.Payload, len(envelope.Value))
	for index, locator := range envelope.Value {
		if entry := instance.pool.GetEntry(locator.Digest); entry != nil && entry.IsValid {
			held[index] = entry.Payload
		}
	}
	instance.respondFromDisk(from, &instance.ledger.peers.byKey[from].isReadingPayloads, func() []wire.Message {
		return encodePayloads(envelope.Epoch, archive.collectPayloads(envelope.Value, held))
	})
	return nil
}

// collectPayloads returns the payloads at locators, each once. held has those that need no lookup, at the same index.
// A lookup can load megabytes of neighboring records, and the requester pays only for the answer. The first miss
// therefore ends the lookups; an honest requester cannot use later blocks before that one anyway.
func (archive archive) collectPayloads(locators []Locator, held []*protocol.Payload) (payloads []*protocol.Payload) {
	isCollected := map[wire.Digest]bool{}
	bodyBytes := 0
	hasMissed := false
	for index, locator := range locators {
		if isCollected[locator.Digest] || bodyBytes > maxResponseBodyBytes {
			continue
		}
		payload := held[index]
		if payload == nil && !hasMissed {
			payload = archive.readPayload(locator.Height, locator.Digest)
			hasMissed = payload == nil
		}
		if payload != nil {
			isCollected[locator.Digest] = true
			payloads = append(payloads, payload)
			bodyBytes += len(payload.Body)
		}
	}
	return payloads
}
