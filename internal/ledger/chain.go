package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// payloadWindow is the number of decided blocks whose payloads are fetched and held in memory at once.
const payloadWindow = 32

// lookupRetryInterval follows a lookup of an absent record, which can load megabytes of neighboring ones. One in each
// event would saturate the event loop, and the missing data would wait behind that backlog.
const lookupRetryInterval = time.Second

// trackedBlock is a block that is not executed yet.
type trackedBlock struct {
	*safety.Block
	digest wire.Digest
	// payloads holds the valid payloads of a prefix of the references.
	payloads []*protocol.Payload
	// isStored is true once the payloads are in a batch of the writer.
	isStored bool
	// nextLookupAt is the earliest time of another disk lookup of one of its payloads.
	nextLookupAt time.Time
}

// chain holds the blocks above the executed one.
type chain struct {
	executed position
	// decided lists the finalized blocks that await execution. The first storedCount await only a sync.
	decided     []*trackedBlock
	storedCount int
	// undecided holds the proposed and certified blocks above those.
	undecided map[wire.Digest]*trackedBlock
	// certified lists those up to the highest certified block. It is empty while one of them is missing.
	certified []*trackedBlock
	// proposed is the block of the current view, or nil.
	proposed *trackedBlock
	// required lists the blocks whose payloads the pool admits.
	required []*trackedBlock
	// certifiedDigests is the set of the payloads in the first certifiedCount of those, all but the proposed one.
	certifiedCount   int
	certifiedDigests map[wire.Digest]bool
	// The block with absentDigest was not on disk, and is not looked up again before nextLookupAt.
	absentDigest wire.Digest
	nextLookupAt time.Time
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
func (instance *instance) trackBlock(block *safety.Block) *trackedBlock {
	digest := block.Header.ComputeDigest(instance.committee)
	if instance.chain.undecided[digest] == nil {
		instance.chain.undecided[digest] = &trackedBlock{Block: block, digest: digest}
	}
	return instance.chain.undecided[digest]
}

// listAncestors returns the undecided blocks up to the certified one at height with digest, in ascending order.
// If one is not held, it returns that block's locator instead.
func (instance *instance) listAncestors(height uint64, digest wire.Digest) ([]*trackedBlock, *Locator) {
	var blocks []*trackedBlock
	for ; height > instance.chain.getDecidedHeight(); height-- {
		block := instance.chain.undecided[digest]
		if block == nil {
			stored := instance.lookUpBlock(height, digest)
			if stored == nil {
				return nil, &Locator{Height: height, Digest: digest}
			}
			block = instance.trackBlock(stored)
		}
		blocks, digest = append(blocks, block), block.Header.Parent
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// lookUpBlock returns the stored block, or nil if it is absent or was within lookupRetryInterval.
func (instance *instance) lookUpBlock(height uint64, digest wire.Digest) *safety.Block {
	chain := &instance.chain
	if digest == chain.absentDigest && instance.host.Now().Before(chain.nextLookupAt) {
		return nil
	}
	block := instance.archive.readBlock(height, digest)
	if block == nil {
		chain.absentDigest = digest
		chain.nextLookupAt = instance.host.Now().Add(lookupRetryInterval)
	}
	return block
}

// listCertifiedBlocks returns listAncestors of the highest certified block.
func (instance *instance) listCertifiedBlocks() ([]*trackedBlock, *Locator) {
	header := instance.replica.GetCertificates().Highest.Header
	if header.Height <= instance.chain.getDecidedHeight() {
		return nil, nil
	}
	if previous := instance.chain.certified; len(previous) > 0 && previous[len(previous)-1].Header == header {
		// This saves a hash in each event.
		return instance.listAncestors(header.Height, previous[len(previous)-1].digest)
	}
	return instance.listBlocksUpTo(header)
}

// listBlocksUpTo returns listAncestors of the certified block with header. An empty block follows from its header.
func (instance *instance) listBlocksUpTo(header safety.Header) ([]*trackedBlock, *Locator) {
	if empty := (&safety.Block{Header: header}); empty.VerifyContents(instance.committee) == nil {
		instance.trackBlock(empty)
	}
	return instance.listAncestors(header.Height, header.ComputeDigest(instance.committee))
}

// decideBlocks follows the highest commit proof and certificate. It records the block that is missing for that, if any.
func (instance *instance) decideBlocks() {
	instance.fetcher.missingBlock = nil
	instance.dropAbandonedBlocks(instance.replica.GetCertificates().Highest.Header)
	if height := instance.replica.GetCommitHeight(); height > instance.chain.getDecidedHeight() {
		proof := instance.replica.GetCertificates().GetCommitProof()
		blocks, missing := instance.listAncestors(height, proof.Header.Parent)
		if instance.fetcher.missingBlock = missing; missing == nil {
			instance.appendDecided(blocks, proof)
		}
	}
	if instance.fetcher.missingBlock == nil && instance.self >= 0 {
		instance.chain.certified, instance.fetcher.missingBlock = instance.listCertifiedBlocks()
	} else {
		instance.chain.certified = nil
	}
}

// appendDecided records blocks, of which proof finalizes the last. It returns false if they do not extend the decided
// ones, and reports a fork to Config.OnFork.
func (instance *instance) appendDecided(blocks []*trackedBlock, proof *safety.QuorumCertificate) bool {
	chain := &instance.chain
	if blocks[0].Header.Parent != chain.getDecidedDigest() {
		hasDropped := instance.dropAbandonedBlocks(blocks[0].Header)
		if !hasDropped {
			instance.ledger.config.OnFork(proof)
		}
		return false
	}
	for index, block := range blocks {
		record := finalizedRecord{Block: *block.Block, Digest: block.digest}
		if index == len(blocks)-1 {
			record.Proof = proof
		}
		instance.writer.getBatch().Set(store.NewKey(finalizedTable, block.Header.Height, instance.committee.Epoch),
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

// updateRequiredPayloads tells the pool which payloads the next decided and certified blocks and the proposal need.
func (instance *instance) updateRequiredPayloads() {
	chain := &instance.chain
	if block := instance.replica.GetProposedBlock(); block == nil {
		chain.proposed = nil
	} else if chain.proposed == nil || chain.proposed.Header != block.Header {
		chain.proposed = instance.trackBlock(block)
	}
	required := slices.Clone(chain.getWindow())
	if len(chain.decided) <= payloadWindow {
		required = append(required, chain.certified...)
	}
	certifiedCount := len(required)
	if chain.proposed != nil {
		required = append(required, chain.proposed)
	}
	if slices.Equal(required, chain.required) && certifiedCount == chain.certifiedCount {
		return
	}
	chain.required = required
	chain.certifiedCount = certifiedCount
	chain.certifiedDigests = collectDigests(required[:certifiedCount])
	bodySizes := make(map[wire.Digest]uint32)
	for _, block := range slices.Backward(required) { // A certified block overrides a false size in the proposal.
		for _, reference := range block.References {
			bodySizes[reference.Digest] = reference.BodyBytes
		}
	}
	instance.pool.SetRequired(bodySizes)
}

// collectPayloads reports whether all payloads of block are held and valid.
func (instance *instance) collectPayloads(block *trackedBlock) bool {
	for _, reference := range block.References[len(block.payloads):] {
		var payload *protocol.Payload
		if entry := instance.pool.GetEntry(reference.Digest); entry == nil {
			payload = instance.lookUpPayload(block, reference.Digest)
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

// lookUpPayload returns a stored payload of block, or nil. A block's payloads are stored together, so one miss
// postpones the lookups of all of them.
func (instance *instance) lookUpPayload(block *trackedBlock, digest wire.Digest) *protocol.Payload {
	if instance.host.Now().Before(block.nextLookupAt) {
		return nil
	}
	payload := instance.archive.readPayload(block.Header.Height, digest)
	if payload == nil {
		block.nextLookupAt = instance.host.Now().Add(lookupRetryInterval)
	}
	return payload
}

func (instance *instance) storePayloads(block *trackedBlock) {
	if block.isStored {
		return
	}
	block.isStored = true
	for index, payload := range block.payloads {
		key := newContentKey(payloadTable, block.Header.Height, instance.committee.Epoch,
			block.References[index].Digest)
		instance.writer.getBatch().Set(key, wire.Encode(payload))
	}
}

// storeDecidedBlocks stores the payloads of the next decided blocks that are complete, and returns their number.
func (instance *instance) storeDecidedBlocks() int {
	chain, previousCount := &instance.chain, instance.chain.storedCount
	for chain.storedCount < len(chain.getWindow()) && instance.collectPayloads(chain.decided[chain.storedCount]) {
		instance.storePayloads(chain.decided[chain.storedCount])
		chain.storedCount++
	}
	return chain.storedCount - previousCount
}

// collectOrderedDigests returns the set of the payloads in the decided and certified blocks that are held.
func (instance *instance) collectOrderedDigests() map[wire.Digest]bool {
	return collectDigests(instance.chain.decided, instance.chain.certified)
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
