package ledger

import "tavora.example/fedledger/internal/wire"

// voteOnProposal votes once all payloads of the proposed block are held and valid.
func (session *session) voteOnProposal() {
	block := session.chain.proposed
	if !session.replica.ReviewProposal() || !session.collectPayloads(block) || !session.takeVotingTurn() {
		return
	}
	if err := session.replica.CastVote(); err != nil {
		session.logger.Warn("proposal refused", "leader", session.replica.GetLeader(), "error", err)
		session.suspectLeader("unsafe proposal")
		return
	}
	session.storeVotedBlock(block)
}

// takeVotingTurn allows one vote or refusal in each tick once several views in a row have ended without a quorum
// certificate. A faulty leader that is not yet replaced could otherwise fill views, and disks, at network speed.
func (session *session) takeVotingTurn() bool {
	const maxUnpacedViewCount = 8
	pacemaker, now := &session.pacemaker, session.host.Now()
	if session.replica.GetView() > session.replica.GetCertificates().Highest.Header.View+maxUnpacedViewCount &&
		now.Sub(pacemaker.votedAt) < session.ledger.config.Options.ViewTimeout/ticksPerTimeout {
		return false
	}
	pacemaker.votedAt = now
	return true
}

// storeVotedBlock puts block and its payloads in the sync that precedes the vote, so a certified block survives
// a power loss on all validators.
func (session *session) storeVotedBlock(block *trackedBlock) {
	session.writer.getBatch().Set(newContentKey(blockTable, block.Header.Height, session.committee.Epoch, block.digest),
		wire.Encode(block.Block))
	session.storePayloads(block)
}

// hasUncommittedPayloads reports whether the highest certified chain needs more blocks to finalize its payloads.
func (session *session) hasUncommittedPayloads() bool {
	return session.replica.GetCertificates().Highest.Header.PayloadHeight > max(session.replica.GetCommitHeight(),
		session.chain.getDecidedHeight())
}

// proposeBlock proposes if this validator leads and a block is needed. It skips a view in which it cannot propose.
func (session *session) proposeBlock() {
	replica, chain := session.replica, &session.chain
	if !replica.IsLeader() || !replica.IsRecovered() || chain.proposed != nil || len(chain.decided) > payloadWindow {
		return
	}
	needsChild := session.hasUncommittedPayloads()
	if !needsChild && session.pool.FindOldest(nil) == nil {
		return
	}
	certified, missing := session.listCertifiedBlocks()
	if missing != nil {
		if session.fetcher.missingBlock == nil {
			session.fetcher.missingBlock = missing
		}
		return
	}
	references := session.pool.SelectReferences(collectDigests(chain.decided, certified))
	if len(references) == 0 && !needsChild ||
		replica.GetCertificates().Highest.Header.Height < chain.getDecidedHeight() {
		return
	}
	if !replica.CanPropose() {
		replica.TimeOutView()
		return
	}
	if err := replica.Propose(references); err != nil {
		session.logger.Error("own proposal refused", "error", err)
		return
	}
	session.updateRequiredPayloads()
	session.collectPayloads(chain.proposed)
	session.storeVotedBlock(chain.proposed)
}
