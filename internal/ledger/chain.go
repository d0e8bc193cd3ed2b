package ledger

import (
	"errors"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// payloadWindow is the number of decided blocks whose payloads are fetched and held in memory at once.
const payloadWindow = 32

// trackedBlock is a block that is not executed yet.
type trackedBlock struct {
	*safety.Block
	digest wire.Digest
	// payloads holds the valid payloads of a prefix of the references.
	payloads []*protocol.Payload
	// isStored is true once the payloads are in a batch of the writer.
	isStored bool
}

// chain holds the blocks above the executed one.
type chain struct {
	executed position
	// decided lists the finalized blocks that await execution. The first storedCount await only a sync.
	decided     []*trackedBlock
	storedCount int
	// undecided holds the proposed and certified blocks above those.
	undecided map[wire.Digest]*trackedBlock
	// proposed is the leader's block in the current view, or nil.
	proposed *trackedBlock
	// required lists the blocks whose payloads the pool admits.
	required []*trackedBlock
	// windowDigests is the set of the payloads in the first windowLength of those, the decided ones.
	windowLength  int
	windowDigests map[wire.Digest]bool
}

func newChain(executed position) chain {
	return chain{executed: executed, undecided: make(map[wire.Digest]*trackedBlock)}
}

func (chain *chain) getDecidedHeight() uint64 {
	return chain.executed.Height + uint64(len(chain.decided))
}

func (chain *chain) getDecidedDigest() wire.Digest {
	if len(chain.decided) == 0 {
		return chain.executed.Digest
	}
	return chain.decided[len(chain.decided)-1].digest
}

// getWindow returns the decided blocks whose payloads are being collected.
func (chain *chain) getWindow() []*trackedBlock {
	return chain.decided[:min(len(chain.decided), payloadWindow)]
}

// trackBlock returns the tracked form of a block that matches its header.
func (session *session) trackBlock(block *safety.Block) *trackedBlock {
	digest := block.Header.ComputeDigest(session.committee)
	if session.chain.undecided[digest] == nil {
		session.chain.undecided[digest] = &trackedBlock{Block: block, digest: digest}
	}
	return session.chain.undecided[digest]
}

// listAncestors returns the undecided blocks up to the certified one at height with digest, in ascending order.
// If one is not held, it returns that block's locator instead.
func (session *session) listAncestors(height uint64, digest wire.Digest) ([]*trackedBlock, *Locator) {
	var blocks []*trackedBlock
	for ; height > session.chain.getDecidedHeight(); height-- {
		block := session.chain.undecided[digest]
		if block == nil {
			stored := session.archive.readBlock(height, digest)
			if stored == nil {
				return nil, &Locator{Height: height, Digest: digest}
			}
			block = session.trackBlock(stored)
		}
		blocks, digest = append(blocks, block), block.Header.Parent
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// listCertifiedBlocks returns listAncestors of the highest certified block.
func (session *session) listCertifiedBlocks() ([]*trackedBlock, *Locator) {
	header := session.replica.GetCertificates().Highest.Header
	if header.Height <= session.chain.getDecidedHeight() {
		return nil, nil
	}
	return session.listAncestors(header.Height, header.ComputeDigest(session.committee))
}

// decideBlocks follows the highest commit proof. It records the block that is missing for that, if any.
func (session *session) decideBlocks() {
	session.fetcher.missingBlock = nil
	if height := session.replica.GetCommitHeight(); height > session.chain.getDecidedHeight() {
		proof := session.replica.GetCertificates().GetCommitProof()
		blocks, missing := session.listAncestors(height, proof.Header.Parent)
		if session.fetcher.missingBlock = missing; missing == nil {
			session.appendDecided(blocks, proof)
		}
	}
}

// appendDecided records blocks, of which proof finalizes the last. If they show a fork, it reports that to
// Config.OnFork and returns false.
func (session *session) appendDecided(blocks []*trackedBlock, proof *safety.QuorumCertificate) bool {
	chain := &session.chain
	if blocks[0].Header.Parent != chain.getDecidedDigest() {
		session.ledger.config.OnFork(proof)
		return false
	}
	for index, block := range blocks {
		record := finalizedRecord{Block: *block.Block, Digest: block.digest}
		if index == len(blocks)-1 {
			record.Proof = proof
		}
		session.writer.getBatch().Set(store.NewKey(finalizedTable, block.Header.Height, session.committee.Epoch),
			wire.Encode(record))
	}
	chain.decided = append(chain.decided, blocks...)
	last := blocks[len(blocks)-1].Header
	maps.DeleteFunc(chain.undecided, func(_ wire.Digest, block *trackedBlock) bool {
		return block.Header.View <= last.View || block.Header.Height <= last.Height
	})
	return true
}

func panicOnFork(*safety.QuorumCertificate) {
	panic(&store.Failure{Operation: "finalize a block", Cause: errFork})
}

var errFork = errors.New("a commit proof contradicts the executed chain: the state is of another ledger, or more " +
	"than f validators are faulty")

// updateRequiredPayloads tells the pool which payloads the next decided blocks and the proposal need.
func (session *session) updateRequiredPayloads() {
	chain := &session.chain
	if block := session.replica.GetProposedBlock(); block == nil {
		chain.proposed = nil
	} else if chain.proposed == nil || chain.proposed.Header != block.Header {
		chain.proposed = session.trackBlock(block)
	}
	required := slices.Clone(chain.getWindow())
	if chain.proposed != nil {
		required = append(required, chain.proposed)
	}
	if slices.Equal(required, chain.required) && len(chain.getWindow()) == chain.windowLength {
		return
	}
	chain.required, chain.windowLength, chain.windowDigests = required, len(chain.getWindow()),
		collectDigests(chain.getWindow())
	bodySizes := make(map[wire.Digest]uint32)
	for _, block := range slices.Backward(required) { // A decided block overrides a false size in the proposal.
		for _, reference := range block.References {
			bodySizes[reference.Digest] = reference.BodyBytes
		}
	}
	session.pool.SetRequired(bodySizes)
}

// collectPayloads reports whether all payloads of block are held and valid.
func (session *session) collectPayloads(block *trackedBlock) bool {
	for _, reference := range block.References[len(block.payloads):] {
		var payload *protocol.Payload
		if entry := session.pool.GetEntry(reference.Digest); entry == nil {
			payload = session.archive.readPayload(block.Header.Height, reference.Digest)
		} else if entry.IsValid {
			payload = entry.Payload
		}
		if payload == nil || len(payload.Body) != int(reference.BodyBytes) {
			return false
		}
		block.payloads = append(block.payloads, payload)
	}
	return true
}

func (session *session) storePayloads(block *trackedBlock) {
	if block.isStored {
		return
	}
	block.isStored = true
	for index, payload := range block.payloads {
		key := newContentKey(payloadTable, block.Header.Height, session.committee.Epoch, block.References[index].Digest)
		session.writer.getBatch().Set(key, wire.Encode(payload))
	}
}

// storeDecidedBlocks stores the payloads of the next decided blocks that are complete, and returns their number.
func (session *session) storeDecidedBlocks() int {
	chain, previousCount := &session.chain, session.chain.storedCount
	for chain.storedCount < len(chain.getWindow()) && session.collectPayloads(chain.decided[chain.storedCount]) {
		session.storePayloads(chain.decided[chain.storedCount])
		chain.storedCount++
	}
	return chain.storedCount - previousCount
}

// collectOrderedDigests returns the set of the payloads in the decided and certified blocks that are held.
func (session *session) collectOrderedDigests() map[wire.Digest]bool {
	certified, _ := session.listCertifiedBlocks()
	return collectDigests(session.chain.decided, certified)
}

// collectDigests returns the set of the payloads in groups of blocks.
func collectDigests(groups ...[]*trackedBlock) map[wire.Digest]bool {
	digests := make(map[wire.Digest]bool)
	for _, block := range slices.Concat(groups...) {
		for _, reference := range block.References {
			digests[reference.Digest] = true
		}
	}
	return digests
}
