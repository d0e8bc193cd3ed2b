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
	// cursor runs over the peers that claim the data, and fallbackCursor over all that are alive.
	cursor, fallbackCursor int
}

// fetchTimer paces the requests for one missing item.
type fetchTimer struct {
	isWaiting    bool
	item         Locator
	requestedAt  time.Time
	attemptCount int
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
	if instance.isFarBehind() || instance.isStandby() {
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
		isKnownToExist := fetcher.missingBlock != nil
		sources, _ := instance.selectSources(request.Height+1, isKnownToExist, fetcher.blocks.attemptCount, now)
		for _, source := range sources {
			instance.send(source, KindBlockRequest, request)
		}
	}
}

// selectSources returns a peer that claims to have executed height, or else the leader. For an item that is known to
// exist, retries add any live peer, because after a crash its only holders may claim nothing.
func (instance *instance) selectSources(
	height uint64, isKnownToExist bool, attemptCount int, now time.Time,
) (sources []identity.PublicKey, claimant *peer) {
	fetcher, peers := &instance.fetcher, &instance.ledger.peers
	claimant = instance.findLocalSource(height)
	if claimant == nil || attemptCount > 1 {
		claimant = peers.findNext(&fetcher.cursor, func(peer *peer) bool {
			return peer.hasExecuted(instance.committee.Epoch, height)
		})
	}
	if claimant != nil {
		claimant.isClaimSpent = true
		sources = append(sources, claimant.key)
	} else if !instance.replica.IsLeader() {
		sources = append(sources, instance.committee.Keys[instance.replica.GetLeader()])
	}
	if isKnownToExist && (attemptCount > 1 || len(sources) == 0) {
		if other := peers.findNext(&fetcher.fallbackCursor, func(peer *peer) bool {
			// The fault limit does not cover standbys, so none of them gets a turn.
			isStandby := isStandbyIndex(instance.findAuthor(peer.key))
			return peer.isAlive(now) && !isStandby && !slices.Contains(sources, peer.key)
		}); other != nil {
			sources = append(sources, other.key)
		}
	}
	return sources, claimant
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
