package ledger

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// executeStoredBlocks executes the next blockCount decided blocks, which are synced, up to the end of the epoch.
func (instance *instance) executeStoredBlocks(blockCount int) {
	chain := &instance.chain
	for range blockCount {
		block := chain.decided[0]
		chain.decided, chain.storedCount = slices.Delete(chain.decided, 0, 1), chain.storedCount-1
		next, isWasteful := instance.executeBlock(block)
		if next != nil {
			instance.ledger.enterEpoch(next, newRootPosition(next, block.Header.Height))
			return
		}
		if isWasteful && block.Header.View >= instance.pacemaker.termFirstView {
			instance.suspectLeader("repeated or excess payloads")
		}
	}
}

// executeBlock hands a complete block to the application. isWasteful reports a payload that the leader should have left
// out.
func (instance *instance) executeBlock(block *trackedBlock) (next *identity.Committee, isWasteful bool) {
	finalized := instance.chain.executed.advanceToBlock(block)
	for index, payload := range block.payloads {
		if !instance.markFinalized(payload, block.References[index].Digest, finalized.Height) {
			isWasteful = true
		}
	}
	next = instance.application.ExecuteBlock(finalized)
	instance.round = instance.application.GetRound()
	instance.pool.SetRound(instance.round)
	return next, isWasteful
}

func (instance *instance) markFinalized(payload *protocol.Payload, digest wire.Digest, height uint64) bool {
	if payload.Kind == protocol.PayloadEquivocation && payload.Round == instance.round {
		instance.closeAccusation(payload)
	}
	return instance.pool.MarkFinalized(payload, digest, height)
}

// replayStoredBlocks executes the stored finalized blocks up to the end of the epoch, and returns the next committee
// in that case. From the first block that lacks a payload, it queues them as decided.
func (instance *instance) replayStoredBlocks() *identity.Committee {
	chain := &instance.chain
	for {
		record := instance.archive.readFinalized(chain.getDecidedHeight() + 1)
		if record == nil || record.Block.Header.Parent != chain.getDecidedDigest() {
			return nil
		}
		block := &trackedBlock{Block: &record.Block, digest: record.Digest}
		if len(chain.decided) > 0 || !instance.loadPayloads(block) {
			chain.decided = append(chain.decided, block)
		} else if next, _ := instance.executeBlock(block); next != nil {
			return next
		}
	}
}

// loadPayloads reports whether all payloads of block are on disk.
func (instance *instance) loadPayloads(block *trackedBlock) bool {
	for _, reference := range block.References {
		payload := instance.archive.readPayload(block.Header.Height, reference.Digest)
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
func (instance *instance) restoreFinalizedPayloads() {
	for height := instance.chain.executed.Height; height > instance.chain.executed.RootHeight; height-- {
		record := instance.archive.readFinalized(height)
		if record == nil {
			return
		}
		block, hasCurrentRound := &trackedBlock{Block: &record.Block}, false
		instance.loadPayloads(block)
		for index, payload := range block.payloads {
			if int(payload.Author) == instance.self && !payload.Kind.IsLegacy() {
				instance.markFinalized(payload, block.References[index].Digest, height)
			}
			hasCurrentRound = hasCurrentRound || payload.Round >= instance.round
		}
		if len(block.References) > 0 && !hasCurrentRound {
			return
		}
	}
}
