package ledger

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
)

// pipelineDepth is how many blocks can be in transit to a validator that is not behind.
const pipelineDepth = 4

// fetcher requests missing blocks and payloads. It asks another peer each time, so a peer that answers wrongly, stalls
// or answers slowly costs one retry interval in each turn through the peers.
type fetcher struct {
	// missingBlock is a certified block that is needed and not held.
	missingBlock     *Locator
	blocks, payloads fetchTimer
	window           fetchWindow
}

// fetchTimer paces the requests for one missing item.
type fetchTimer struct {
	isWaiting    bool
	item         Locator
	requestedAt  time.Time
	attemptCount int
	// source got the last request. It is nil before the first, and if no peer was alive.
	source *peer
}

// isDue reports whether to request item now. The first request waits for initialDelay, as the item is usually in
// transit.
func (timer *fetchTimer) isDue(item Locator, now time.Time, initialDelay, retryInterval time.Duration) bool {
	if !timer.isWaiting || timer.item != item {
		*timer = fetchTimer{isWaiting: true, item: item, requestedAt: now}
	}
	if timer.attemptCount == 0 {
		retryInterval = initialDelay
	}
	if now.Sub(timer.requestedAt) < retryInterval {
		return false
	}
	timer.requestedAt = now
	timer.attemptCount++
	return true
}

func (instance *instance) fetchMissing() {
	now, timeout := instance.host.Now(), instance.getBaseTimeout()
	initialDelay := timeout / 4
	if instance.isFarBehind() {
		initialDelay = 0
	}
	instance.fetchBlocks(now, initialDelay, timeout/2)
	instance.fetchPayloads(now, initialDelay, timeout/2)
	instance.requestOffers(now)
}

// isFarBehind reports whether the missing data is too old to be in transit.
func (instance *instance) isFarBehind() bool {
	return !instance.ledger.isReady || max(instance.replica.GetCommitHeight(),
		instance.chain.getDecidedHeight()) > instance.chain.executed.Height+pipelineDepth
}

func (instance *instance) fetchBlocks(now time.Time, initialDelay, retryInterval time.Duration) {
	fetcher, request := &instance.fetcher, BlockRequest{Height: instance.chain.getDecidedHeight()}
	isAhead := func(peer *peer) bool { return peer.hasExecuted(instance.committee.Epoch, request.Height+1) }
	if len(instance.chain.decided) > payloadWindow ||
		fetcher.missingBlock == nil && !slices.ContainsFunc(instance.ledger.peers.order, isAhead) {
		fetcher.blocks.isWaiting = false
		return
	}
	if fetcher.missingBlock != nil {
		request.Missing = *fetcher.missingBlock
	}
	if fetcher.blocks.isDue(Locator{Height: request.Height}, now, initialDelay, retryInterval) {
		fetcher.blocks.source = instance.selectSource(&fetcher.blocks, request.Height+1, fetcher.missingBlock != nil)
		if source := fetcher.blocks.source; source != nil {
			instance.send(source.key, KindBlockRequest, request)
		}
	}
}

// getProposer returns the peer whose proposal is under review, or nil.
func (instance *instance) getProposer() *peer {
	if instance.chain.proposed == nil {
		return nil
	}
	return instance.ledger.peers.byKey[instance.committee.Keys[instance.replica.GetLeader()]]
}

// selectSource returns the peer for the due request of timer, which is for the block at height or its payloads, or nil.
// If isCertified, the signers of the highest certificate take turns. A claim of height adds only the claimant's own
// turn, so false claims cannot displace an honest source.
func (instance *instance) selectSource(timer *fetchTimer, height uint64, isCertified bool) *peer {
	// The proposer gets every second retry, so that withholding signers do not cost an honest leader its term.
	proposer := instance.getProposer()
	if isCertified && timer.attemptCount > 1 && proposer != nil && proposer != timer.source {
		return proposer
	}
	committee := instance.committee
	isSigner := map[identity.PublicKey]bool{}
	for _, attestation := range instance.replica.GetCertificates().Highest.Attestations {
		isSigner[committee.Keys[attestation.Signer]] = true
	}
	// The honest signers may be down, or may have started from a snapshot.
	asksAll := timer.attemptCount > committee.GetThreshold()
	now := instance.host.Now()
	return instance.ledger.peers.takeNext(func(peer *peer) bool {
		isHolder := peer.hasExecuted(committee.Epoch, height) || isCertified && (asksAll || isSigner[peer.key])
		// The fault limit does not cover light gateways, so none of them gets a turn.
		return isHolder && peer.isAlive(now) && !instance.isLightGateway(instance.findAuthor(peer.key))
	})
}

func (instance *instance) handleBlocks(from identity.PublicKey, response *Blocks) error {
	if response.Proof == nil {
		return instance.handleMissingBlock(response.Blocks)
	}
	decidedHeight := instance.chain.getDecidedHeight()
	blocks := slices.DeleteFunc(response.Blocks, func(block safety.Block) bool {
		return block.Header.Height <= decidedHeight
	})
	if len(blocks) == 0 || blocks[0].Header.Height != decidedHeight+1 || len(instance.chain.decided) > payloadWindow {
		return nil
	}
	if err := instance.verifyFinalizedBlocks(blocks, response.Proof); err != nil {
		return err
	}
	tracked := make([]*trackedBlock, len(blocks))
	for index := range blocks {
		tracked[index] = instance.trackBlock(&blocks[index])
	}
	isAppended := instance.appendDecided(tracked, response.Proof)
	if !isAppended {
		return nil
	}
	if source := instance.ledger.peers.byKey[from]; !source.hasExecuted(instance.committee.Epoch,
		instance.chain.getDecidedHeight()) {
		source.recordClaim(instance.committee.Epoch, instance.chain.getDecidedHeight())
	}
	return instance.replica.AdoptCertificates(&safety.Certificates{Highest: *response.Proof})
}

// verifyFinalizedBlocks requires a chain of which proof finalizes the last block.
func (instance *instance) verifyFinalizedBlocks(blocks []safety.Block, proof *safety.QuorumCertificate) error {
	if !proof.Header.CommitsParent() {
		return fmt.Errorf("%w: a commit proof of view %d with parent view %d",
			ErrInvalidMessage, proof.Header.View, proof.Header.ParentView)
	}
	digest := proof.Header.Parent
	for _, block := range slices.Backward(blocks) {
		if !instance.archive.isIntact(&block, digest) {
			return fmt.Errorf("%w: the block at height %d is not an ancestor of its commit proof",
				ErrInvalidMessage, block.Header.Height)
		}
		digest = block.Header.Parent
	}
	return proof.Verify(instance.committee)
}

func (instance *instance) handleMissingBlock(blocks []safety.Block) error {
	if len(blocks) != 1 {
		return fmt.Errorf("%w: %d blocks without a commit proof, expected 1", ErrInvalidMessage, len(blocks))
	}
	if missing := instance.fetcher.missingBlock; missing != nil &&
		instance.archive.isIntact(&blocks[0], missing.Digest) {
		instance.trackBlock(&blocks[0])
		instance.fetcher.blocks.attemptCount, instance.fetcher.blocks.requestedAt = 0, time.Time{}
	}
	return nil
}
