package ledger

import "tavora.example/fedledger/internal/wire"

// hasCertifiedChain reports whether this validator holds each block up to the highest certified one, with its payloads.
// It votes and proposes only then, so a leader cannot make progress with a quorum that it keeps from executing.
func (instance *instance) hasCertifiedChain() bool {
	chain := &instance.chain
	if instance.fetcher.missingBlock != nil || chain.storedCount < len(chain.decided) ||
		instance.ledger.config.IsBehind() {
		return false
	}
	for _, block := range chain.certified {
		if len(block.payloads) < len(block.References) {
			return false
		}
	}
	return true
}

// voteOnProposal votes once all payloads of the proposed block are held and valid.
func (instance *instance) voteOnProposal() {
	block := instance.chain.proposed
	if !instance.replica.ReviewProposal() || !instance.collectPayloads(block) || !instance.hasCertifiedChain() ||
		!instance.takeVotingTurn() {
		return
	}
	if err := instance.replica.CastVote(); err != nil {
		instance.logger.Warn("proposal refused", "leader", instance.replica.GetLeader(), "error", err)
		instance.suspectLeader("unsafe proposal")
		return
	}
	instance.storeVotedChain()
	instance.logVote()
}

// logVote lets tools/promisecheck determine whether the votes for a block preceded the loss of the quorum.
func (instance *instance) logVote() {
	block := instance.chain.proposed
	instance.logger.Debug("vote cast", "view", block.Header.View, "height", block.Header.Height,
		"digest", block.digest, "parent", block.Header.Parent)
}

// takeVotingTurn allows one vote or refusal in each tick once several views in a row have ended without a quorum
// certificate. A faulty leader that is not yet replaced could otherwise fill views, and disks, at network speed.
func (instance *instance) takeVotingTurn() bool {
	const maxUnpacedViewCount = 8
	pacemaker, now := &instance.pacemaker, instance.host.Now()
	if instance.replica.GetView() > instance.replica.GetCertificates().Highest.Header.View+maxUnpacedViewCount &&
		now.Sub(pacemaker.votedAt) < instance.getTickInterval() {
		return false
	}
	pacemaker.votedAt = now
	return true
}

// storeVotedChain puts the proposed block, the certified ones and their payloads in the sync that precedes the vote,
// so a certified block survives a power loss on all validators.
func (instance *instance) storeVotedChain() {
	for _, block := range instance.chain.required[len(instance.chain.decided):] {
		instance.storeBlock(block)
	}
}

// storeBlock puts an undecided block, whose payloads are all held, in the next sync.
func (instance *instance) storeBlock(block *trackedBlock) {
	if !block.isStored {
		key := newContentKey(blockTable, block.Header.Height, instance.committee.Epoch, block.digest)
		instance.writer.getBatch().Set(key, wire.Encode(block.Block))
		instance.storePayloads(block)
	}
}

// hasUncommittedPayloads reports whether the highest certified chain needs more blocks to finalize its payloads.
func (instance *instance) hasUncommittedPayloads() bool {
	return instance.replica.GetCertificates().Highest.Header.PayloadHeight > max(instance.replica.GetCommitHeight(),
		instance.chain.getDecidedHeight())
}

// isBlockDue reports whether the pending payloads outside ordered need a block now. The first notices or votes of a
// burst wait up to one tick for their quorum, because the others would wait three network delays behind their block.
func (instance *instance) isBlockDue(ordered map[wire.Digest]bool) bool {
	oldest := instance.pool.FindOldest(ordered)
	if oldest == nil {
		return false
	}
	dueAt := oldest.ArrivedAt.Add(instance.getTickInterval())
	remaining := dueAt.Sub(instance.host.Now())
	if remaining <= 0 || !instance.pool.IsShortOfQuorum(ordered, instance.committee.GetQuorum()) {
		return true
	}
	if !dueAt.Equal(instance.pacemaker.blockDueAt) {
		instance.pacemaker.blockDueAt = dueAt
		instance.host.After(remaining, instance.advance)
	}
	return false
}

// proposeBlock proposes if this validator leads and a block is needed. It skips a view in which it cannot propose.
func (instance *instance) proposeBlock() {
	replica, chain := instance.replica, &instance.chain
	if !replica.IsLeader() || !replica.IsRecovered() || chain.proposed != nil || !instance.hasCertifiedChain() {
		return
	}
	needsChild := instance.hasUncommittedPayloads()
	ordered := instance.collectOrderedDigests()
	if !needsChild && !instance.isBlockDue(ordered) {
		return
	}
	references := instance.pool.SelectReferences(ordered)
	if len(references) == 0 && !needsChild ||
		replica.GetCertificates().Highest.Header.Height < chain.getDecidedHeight() {
		return
	}
	if !replica.CanPropose() {
		replica.TimeOutView()
		return
	}
	if err := replica.Propose(references); err != nil {
		instance.logger.Error("own proposal refused", "error", err)
		return
	}
	instance.updateRequiredPayloads()
	instance.collectPayloads(chain.proposed)
	instance.storeVotedChain()
	instance.logVote()
}
