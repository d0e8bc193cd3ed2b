package ledger

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// executeStoredBlocks executes the next blockCount decided blocks, which are synced, up to the end of the epoch.
func (session *session) executeStoredBlocks(blockCount int) {
	chain := &session.chain
	for range blockCount {
		block := chain.decided[0]
		chain.decided, chain.storedCount = slices.Delete(chain.decided, 0, 1), chain.storedCount-1
		next, isWasteful := session.executeBlock(block)
		if next != nil {
			session.ledger.enterEpoch(next, newRootPosition(next, block.Header.Height))
			return
		}
		if isWasteful && block.Header.View >= session.pacemaker.termFirstView {
			session.suspectLeader("repeated or excess payloads")
		}
	}
}

// executeBlock hands a complete block to the application. isWasteful reports a payload that the leader should have left
// out.
func (session *session) executeBlock(block *trackedBlock) (next *identity.Committee, isWasteful bool) {
	executed := &session.chain.executed
	executed.Height, executed.Digest = block.Header.Height, block.digest
	finalized := &protocol.FinalizedBlock{
		Height: executed.Height, Anchor: wire.Encode(executed), SizeBytes: len(wire.Encode(block.Block)),
	}
	for index, payload := range block.payloads {
		if !session.markFinalized(payload, block.References[index].Digest, executed.Height) {
			isWasteful = true
		}
		unsigned := *payload
		unsigned.Signature = identity.Signature{}
		finalized.Payloads = append(finalized.Payloads, &unsigned)
		finalized.SizeBytes += len(wire.Encode(payload))
	}
	next = session.application.ExecuteBlock(finalized)
	session.round = session.application.GetRound()
	session.pool.SetRound(session.round)
	return next, isWasteful
}

func (session *session) markFinalized(payload *protocol.Payload, digest wire.Digest, height uint64) bool {
	if payload.Kind == protocol.PayloadEquivocation && payload.Round == session.round {
		session.closeAccusation(payload)
	}
	return session.pool.MarkFinalized(payload, digest, height)
}

// replayStoredBlocks executes the stored finalized blocks up to the end of the epoch, and returns the next committee
// in that case. From the first block that lacks a payload, it queues them as decided.
func (session *session) replayStoredBlocks() *identity.Committee {
	chain := &session.chain
	for {
		record := session.archive.readFinalized(chain.getDecidedHeight() + 1)
		if record == nil || record.Block.Header.Parent != chain.getDecidedDigest() {
			return nil
		}
		block := &trackedBlock{Block: &record.Block, digest: record.Digest}
		if len(chain.decided) > 0 || !session.loadPayloads(block) {
			chain.decided = append(chain.decided, block)
		} else if next, _ := session.executeBlock(block); next != nil {
			return next
		}
	}
}

// loadPayloads reports whether all payloads of block are on disk.
func (session *session) loadPayloads(block *trackedBlock) bool {
	for _, reference := range block.References {
		payload := session.archive.readPayload(block.Header.Height, reference.Digest)
		if payload == nil {
			return false
		}
		block.payloads = append(block.payloads, payload)
	}
	return true
}

// restoreFinalizedPayloads tells the pool which own payloads of the current round the application has executed
// already. Another author's may have been ordered before their round, and validators that kept running have not
// charged those.
func (session *session) restoreFinalizedPayloads() {
	for height := session.chain.executed.Height; height > session.chain.executed.RootHeight; height-- {
		record := session.archive.readFinalized(height)
		if record == nil {
			return
		}
		block, hasCurrentRound := &trackedBlock{Block: &record.Block}, false
		session.loadPayloads(block)
		for index, payload := range block.payloads {
			if int(payload.Author) == session.self {
				session.markFinalized(payload, block.References[index].Digest, height)
			}
			hasCurrentRound = hasCurrentRound || payload.Round >= session.round
		}
		if len(block.References) > 0 && !hasCurrentRound {
			return
		}
	}
}
