package ledger

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// ReadNextBlock returns the stored finalized block after that at height, whose anchor is anchor. It returns nil if
// records lack the block or one of its payloads. It writes nothing, so records may be a store.View.
func ReadNextBlock(
	records store.Store, committee *identity.Committee, height uint64, anchor []byte,
) *protocol.FinalizedBlock {
	reader := &instance{archive: archive{records, committee}}
	executed := decodeAnchor(committee, height, anchor)
	record := reader.archive.readFinalized(height + 1)
	if record == nil || record.Block.Header.Parent != executed.Digest {
		return nil
	}
	block := &trackedBlock{Block: &record.Block, digest: record.Digest}
	if !reader.loadPayloads(block) {
		return nil
	}
	return executed.advanceToBlock(block)
}

// advanceToBlock moves executed to the complete block, and returns that block as the application executes it.
func (executed *position) advanceToBlock(block *trackedBlock) *protocol.FinalizedBlock {
	executed.Height = block.Header.Height
	executed.Digest = block.digest
	finalized := &protocol.FinalizedBlock{
		Height: executed.Height, Digest: block.digest, Anchor: wire.Encode(executed),
		SizeBytes: len(wire.Encode(block.Block)),
	}
	for _, payload := range block.payloads {
		unsigned := *payload
		unsigned.Signature = identity.Signature{}
		finalized.Payloads = append(finalized.Payloads, &unsigned)
		finalized.SizeBytes += len(wire.Encode(payload))
	}
	return finalized
}
