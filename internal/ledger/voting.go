package ledger

import "tavora.example/fedledger/internal/wire"

// voteOnProposal votes once all payloads of the proposed block are held and valid.
func (instance *instance) voteOnProposal() {
	block := instance.chain.proposed
	if !instance.replica.ReviewProposal() || !instance.collectPayloads(block) || !instance.takeVotingTurn() {
		return
	}
	if err := instance.replica.CastVote(); err != nil {
		instance.logger.Warn("proposal refused", "leader", instance.replica.GetLeader(), "error", err)
		instance.suspectLeader("unsafe proposal")
		return
	}
	instance.storeVotedBlock(block)
}

// takeVotingTurn allows one vote or refusal in each tick once several views in a row have ended without a quorum
// certificate. A faulty leader that is not yet replaced could otherwise fill views, and disks, at network speed.
func (instance *instance) takeVotingTurn() bool {
	const maxUnpacedViewCount = 8
	pacemaker, now := &instance.pacemaker, instance.host.Now()
	if instance.replica.GetView() > instance.replica.GetCertificates().Highest.Header.View+maxUnpacedViewCount &&
		now.Sub(pacemaker.votedAt) < instance.ledger.config.Options.ViewTimeout/ticksPerTimeout {
		return false
	}
	pacemaker.votedAt = now
	return true
}

// storeVotedBlock puts block and its payloads in the sync that precedes the vote, so a certified block survives
// a power loss on all validators.
func (instance *instance) storeVotedBlock(block *trackedBlock) {
	instance.writer.getBatch().Set(newContentKey(blockTable, block.Header.Height, instance.committee.Epoch,
		block.digest),
		wire.Encode(block.Block))
	instance.storePayloads(block)
}

// hasUncommittedPayloads reports whether the highest certified chain needs more blocks to finalize its payloads.
func (instance *instance) hasUncommittedPayloads() bool {
	return instance.replica.GetCertificates().Highest.Header.PayloadHeight > max(instance.replica.GetCommitHeight(),
		instance.chain.getDecidedHeight())
}

// proposeBlock proposes if this validator leads and a block is needed. It skips a view in which it cannot propose.
func (instance *instance) proposeBlock() {
	replica, chain := instance.replica, &instance.chain
	if !replica.IsLeader() || !replica.IsRecovered() || chain.proposed != nil || len(chain.decided) > payloadWindow {
		return
	}
	needsChild := instance.hasUncommittedPayloads()
	if !needsChild && instance.pool.FindOldest(nil) == nil {
		return
	}
	certified, missing := instance.listCertifiedBlocks()
	if missing != nil {
		if instance.fetcher.missingBlock == nil {
			instance.fetcher.missingBlock = missing
		}
		return
	}
	references := instance.pool.SelectReferences(collectDigests(chain.decided, certified))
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
	instance.storeVotedBlock(chain.proposed)
}
