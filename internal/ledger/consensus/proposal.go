package consensus

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
)

// IsLeader reports whether this validator leads the current view.
func (replica *Replica) IsLeader() bool { return replica.GetLeader() == replica.self }

// CanPropose reports whether Propose would send a block.
func (replica *Replica) CanPropose() bool { return replica.IsLeader() && replica.rules.CanVote() }

// Propose extends the highest certified block with references. The caller must store the block and its payloads.
func (replica *Replica) Propose(references []safety.Reference) error {
	justification := *replica.GetCertificates()
	block := safety.NewBlock(replica.committee, justification.Highest.Header, replica.current.view, references)
	vote, err := replica.rules.SignVote(block, &justification)
	if err != nil {
		return err
	}
	proposal := &Proposal{Block: *block, Justification: justification, Signature: vote.Signature}
	replica.current.proposals[replica.self], replica.current.proposerVote = proposal, &vote
	replica.sendSigned(replica.self, KindVote, vote)
	replica.sendSigned(AllPeers, KindProposal, proposal)
	return nil
}

func (replica *Replica) handleProposal(from int, proposal *Proposal) error {
	if err := replica.AdoptCertificates(&proposal.Justification); err != nil {
		return err
	}
	view := proposal.Block.Header.View
	if view > replica.current.view {
		return fmt.Errorf("%w: a proposal for view %d with certificates for view %d",
			ErrInvalidMessage, view, proposal.Justification.GetView())
	}
	if !replica.isViewRecorded(view) {
		return nil
	}
	if err := proposal.Block.VerifyChild(replica.committee, proposal.Justification.Highest.Header); err != nil {
		return err
	}
	vote := &safety.Vote{
		Header: proposal.Block.Header, Signer: identity.ValidatorIndex(from), Signature: proposal.Signature,
	}
	if err := vote.Verify(replica.committee); err != nil {
		return err
	}
	if view == replica.current.view && replica.current.proposals[from] == nil {
		replica.current.proposals[from] = proposal
	}
	recorded := replica.recordVote(vote, true)
	if recorded.Header == vote.Header && !recorded.isProposal {
		recorded.isProposal = true
		if from == replica.getLeaderOf(replica.terms.Current, view) {
			replica.blocks = append(replica.blocks, &proposal.Block)
		}
	}
	replica.formQuorumCertificate(vote.Header)
	return nil
}

// TakeBlocks returns the well-formed blocks that leaders have sent since the last call, for recent views too.
func (replica *Replica) TakeBlocks() []*safety.Block {
	blocks := replica.blocks
	replica.blocks = nil
	return blocks
}

// newImplicitProposal returns the empty block that would finalize the payloads of the previous view's block, or nil.
// All validators derive it from the same certified header, so they vote for it without waiting for a leader.
func (replica *Replica) newImplicitProposal() *Proposal {
	justification := *replica.GetCertificates()
	parent := justification.Highest.Header
	if replica.self < 0 || justification.Timeout != nil || parent.View == 0 || parent.FinalizesAllPayloads() {
		return nil
	}
	block := safety.NewBlock(replica.committee, parent, parent.View+1, nil)
	return &Proposal{Block: *block, Justification: justification}
}

// HasLeaderProposed reports whether the leader's proposal for the current view has arrived.
func (replica *Replica) HasLeaderProposed() bool {
	return replica.current.proposals[replica.GetLeader()] != nil
}

// getProposal returns the proposal for which this validator may vote, or nil. The leader's overrides the implicit one,
// so that the validators which have voted for that one time out, and the split view is skipped.
func (replica *Replica) getProposal() *Proposal {
	return cmp.Or(replica.current.proposals[replica.GetLeader()], replica.implicitProposal)
}

// GetProposedBlock returns the implicit block or the leader's block for the current view, or nil.
func (replica *Replica) GetProposedBlock() *safety.Block {
	if proposal := replica.getProposal(); proposal != nil {
		return &proposal.Block
	}
	return nil
}

// ReviewProposal reports whether the proposed block needs a vote. If this validator can no longer give one,
// it sends its timeout, which tells the leader that the view may need to be skipped.
func (replica *Replica) ReviewProposal() bool {
	leader := replica.GetLeader()
	proposal := replica.getProposal()
	if proposal == nil || !replica.IsRecovered() {
		return false
	}
	if replica.current.proposerVote == nil && replica.HasLeaderProposed() {
		replica.current.proposerVote = &safety.Vote{
			Header: proposal.Block.Header, Signer: identity.ValidatorIndex(leader), Signature: proposal.Signature,
		}
	}
	if replica.rules.CanVote() {
		return true
	}
	if vote := replica.getOwnVote(); vote == nil || vote.Header != proposal.Block.Header {
		replica.TimeOutView()
	}
	return false
}

// CastVote votes for the proposed block, after ReviewProposal returned true. The caller holds its valid payloads and
// must store them and the block. A proposal that breaks a safety rule times the view out.
func (replica *Replica) CastVote() error {
	proposal := replica.getProposal()
	vote, err := replica.rules.SignVote(&proposal.Block, &proposal.Justification)
	if err != nil {
		replica.TimeOutView()
		return err
	}
	replica.broadcastSigned(KindVote, vote)
	return nil
}

// getOwnVote returns this validator's vote in the current view, or nil.
func (replica *Replica) getOwnVote() *safety.Vote {
	if vote := replica.rules.GetState().LastVote; vote != nil && vote.Header.View == replica.current.view {
		return vote
	}
	return nil
}
