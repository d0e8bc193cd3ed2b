package ledger

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// pipelineDepth is how many blocks can be in transit to a validator that is not behind.
const pipelineDepth = 4

// assumedAnswerBytes is how much of an answer of unknown size counts as progress. With the largest possible size,
// f sources that send padding could hold a fetch for minutes.
const assumedAnswerBytes = 32 << 10

// fetcher fetches the blocks and payloads that the chain lacks.
type fetcher struct {
	// missingBlock is a certified block that is needed and not held.
	missingBlock     *Locator
	blocks, payloads chainFetch
	// blockAnswerCount identifies the item of blocks, so a request that changes keeps its turn through the sources.
	blockAnswerCount int
	// parts holds the items of payloads.
	parts []payloadPart
}

// chainFetch is a transfer.Fetcher with the times that decide when it runs.
type chainFetch struct {
	requests    *transfer.Fetcher
	isRequested bool
	// Data of the block at height is missing since missingSince, which is zero if none is.
	height                  uint64
	missingSince, updatedAt time.Time
	// No update precedes nextUpdateAt, which bounds their share of the event loop.
	nextUpdateAt time.Time
}

func (fetch *chainFetch) updateItems(items ...transfer.Item) {
	fetch.isRequested = len(items) > 0
	fetch.requests.Update(items...)
}

func (fetch *chainFetch) stopFetch() {
	fetch.updateItems()
	*fetch = chainFetch{requests: fetch.requests}
}

// handleAnswer lets the next request follow an awaited answer at once.
func (fetch *chainFetch) handleAnswer(from identity.PublicKey, id any) {
	wasAwaited := fetch.requests.HandleAnswer(from, id)
	if wasAwaited {
		fetch.updatedAt = time.Time{}
	}
}

func (instance *instance) newFetcher(answerKind wire.Kind, isSizeKnown bool) *transfer.Fetcher {
	inbox := transfer.Inbox{Host: fetchHost{instance.host, instance, isSizeKnown}, Kind: answerKind}
	inbox.GetTimeout = instance.getStallTimeout
	return transfer.NewFetcher(inbox)
}

// getStallTimeout lets a validator replace a source that withholds its answer before it suspects the leader. It
// follows a long round trip, or each request would be declined before its first byte.
func (instance *instance) getStallTimeout() time.Duration {
	return max(instance.getBaseTimeout()/2, min(instance.roundTrips.peak*5/4, transfer.StallTimeout))
}

// isFetchDue reports whether fetch, which lacks data of the block at height, needs an update in this event. A first
// request waits, because the data is usually in transit.
func (instance *instance) isFetchDue(fetch *chainFetch, height uint64) bool {
	now := instance.host.Now()
	if fetch.missingSince.IsZero() || !fetch.isRequested && fetch.height != height {
		fetch.missingSince = now
	}
	fetch.height = height
	isInTransit := now.Sub(fetch.missingSince) < instance.getStallTimeout()/2 && !instance.isFarBehind()
	if !fetch.isRequested && isInTransit || now.Sub(fetch.updatedAt) < instance.getTickInterval()/2 ||
		now.Before(fetch.nextUpdateAt) {
		return false
	}
	fetch.updatedAt = now
	return true
}

// isFarBehind reports whether the missing data is too old to be in transit.
func (instance *instance) isFarBehind() bool {
	return !instance.ledger.isReady || max(instance.replica.GetCommitHeight(),
		instance.chain.getDecidedHeight()) > instance.chain.executed.Height+pipelineDepth
}

func (instance *instance) isAwaitingSnapshot() bool {
	isAwaiting := instance.ledger.config.IsAwaitingSnapshot
	return isAwaiting != nil && isAwaiting()
}

func (instance *instance) fetchBlocks() {
	fetcher, request := &instance.fetcher, BlockRequest{Height: instance.chain.getDecidedHeight()}
	isAhead := func(peer *peer) bool { return peer.hasExecuted(instance.committee.Epoch, request.Height+1) }
	if len(instance.chain.decided) > payloadWindow || instance.isAwaitingSnapshot() ||
		fetcher.missingBlock == nil && !slices.ContainsFunc(instance.ledger.peers.order, isAhead) {
		fetcher.blocks.stopFetch()
		return
	}
	if fetcher.missingBlock != nil {
		request.Missing = *fetcher.missingBlock
	}
	if instance.isFetchDue(&fetcher.blocks, request.Height+1) {
		peers := instance.listServingPeers()
		fetcher.blocks.updateItems(transfer.Item{
			ID:          fetcher.blockAnswerCount,
			Request:     consensus.NewMessage(KindBlockRequest, instance.committee.Epoch, request),
			SizeBytes:   assumedAnswerBytes,
			NeededCount: 1,
			Sources:     instance.listSources(peers, request.Height+1, fetcher.missingBlock != nil),
		})
	}
}

func (fetcher *fetcher) noteBlocks(from identity.PublicKey) {
	fetcher.blocks.handleAnswer(from, fetcher.blockAnswerCount)
	fetcher.blockAnswerCount++
}

func (instance *instance) getLeaderKey() identity.PublicKey {
	return instance.committee.Keys[instance.replica.GetLeader()]
}

// listServingPeers returns the live validators. The fault limit does not cover light gateways, so none of them gets a
// turn.
func (instance *instance) listServingPeers() []*peer {
	isLight := map[identity.PublicKey]bool{}
	for _, key := range membership.ListLightGateways(instance.ledger.config.GetHospitals()) {
		isLight[key] = true
	}
	for _, key := range instance.committee.Keys {
		delete(isLight, key)
	}
	now := instance.host.Now()
	return slices.DeleteFunc(slices.Clone(instance.ledger.peers.order), func(peer *peer) bool {
		return !peer.isAlive(now) || isLight[peer.key]
	})
}

// listSources returns the peers to ask, in turn, for the block at height or its payloads. If isCertified, those are the
// signers of the highest certificate. A claim of height adds only the claimant's own turn, so false claims cannot
// displace an honest source.
func (instance *instance) listSources(peers []*peer, height uint64, isCertified bool) []identity.PublicKey {
	committee := instance.committee
	isSigner := map[identity.PublicKey]bool{}
	for _, attestation := range instance.replica.GetCertificates().Highest.Attestations {
		isSigner[committee.Keys[attestation.Signer]] = true
	}
	var holders, leaders, others []identity.PublicKey
	for _, peer := range peers {
		switch {
		case isCertified && peer.key == instance.getLeaderKey():
			leaders = append(leaders, peer.key)
		case peer.hasExecuted(committee.Epoch, height) || isCertified && isSigner[peer.key]:
			holders = append(holders, peer.key)
		case isCertified:
			others = append(others, peer.key) // The honest signers may be down, or may have started from a snapshot.
		}
	}
	// The leader is second, so that withholding signers do not cost an honest one its term.
	return slices.Concat(slices.Insert(holders, min(1, len(holders)), leaders...), others)
}

func (instance *instance) handleBlocks(from identity.PublicKey, response *Blocks) error {
	if response.Proof == nil {
		return instance.handleMissingBlock(from, response.Blocks)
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
	instance.fetcher.noteBlocks(from)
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

func (instance *instance) handleMissingBlock(from identity.PublicKey, blocks []safety.Block) error {
	if len(blocks) != 1 {
		return fmt.Errorf("%w: %d blocks without a commit proof, expected 1", ErrInvalidMessage, len(blocks))
	}
	if missing := instance.fetcher.missingBlock; missing != nil &&
		instance.archive.isIntact(&blocks[0], missing.Digest) {
		instance.trackBlock(&blocks[0])
		instance.fetcher.noteBlocks(from)
	}
	return nil
}
