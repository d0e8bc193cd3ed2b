package byzantine

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// replacedViewCount exceeds the number of past views for which the honest code repeats a vote.
const replacedViewCount = 64

func (faulty *faultyHost) sendProposal(peer int, proposal *consensus.Proposal) {
	view := proposal.Block.Header.View
	if view > faulty.reviewedView {
		// One decision for all peers, or enabling a fault during a broadcast would be an equivocation.
		faulty.reviewedView = view
		faulty.reviewProposal(proposal)
	}
	if replacement, isReplaced := faulty.replacements[view]; isReplaced {
		if proposal = replacement; proposal == nil {
			return
		}
	}
	isHonestSent, isConflictSent := true, false
	if faulty.takeOpportunity(scenario.Equivocate) {
		isHonestSent, isConflictSent = selectVersions(peer, view)
	}
	if isHonestSent {
		faulty.sendEnvelope(peer, consensus.KindProposal, proposal)
	}
	if isConflictSent {
		// No such payload exists.
		references := []safety.Reference{{Digest: wire.HashBytes(proposal.Signature[:]), BodyBytes: 1}}
		if len(proposal.Block.References) > 1 {
			references = proposal.Block.References[1:]
		}
		faulty.sendEnvelope(peer, consensus.KindProposal, faulty.signProposal(proposal, references))
		faulty.countAction(scenario.Equivocate, "conflicting_proposals")
	}
}

// reviewProposal replaces a proposal that orders what a censor leaves out, or an own payload that peers never got.
func (faulty *faultyHost) reviewProposal(proposal *consensus.Proposal) {
	var references []safety.Reference
	for _, reference := range proposal.Block.References {
		substitute, isOwn := faulty.ownPayloads[reference.Digest]
		switch {
		case isOwn && !substitute.isWithheld:
			references = append(references, safety.Reference{Digest: substitute.digest, BodyBytes: reference.BodyBytes})
		case isOwn:
		case faulty.mayBeCertificate(reference) && faulty.takeOpportunity(scenario.Censor):
			faulty.countAction(scenario.Censor, "omitted_payloads")
		default:
			references = append(references, reference)
		}
	}
	if faulty.isEnabled(scenario.Censor) {
		// Notices are the smallest payloads.
		slices.SortStableFunc(references, func(first, second safety.Reference) int {
			return int(first.BodyBytes) - int(second.BodyBytes)
		})
	}
	if slices.Equal(references, proposal.Block.References) {
		return
	}
	replacement := faulty.signProposal(proposal, references)
	if replacement.Block.VerifyChild(faulty.committee, proposal.Justification.Highest.Header) != nil {
		replacement = nil // Nothing is left to propose.
	}
	for view := range faulty.replacements {
		if view+replacedViewCount < faulty.reviewedView {
			delete(faulty.replacements, view)
		}
	}
	faulty.replacements[faulty.reviewedView] = replacement
}

// mayBeCertificate goes by size, because a host does not see incoming payloads. Large recovery messages match too.
func (faulty *faultyHost) mayBeCertificate(reference safety.Reference) bool {
	return int(reference.BodyBytes) >= faulty.committee.GetQuorum()*len(identity.Signature{})
}

func (faulty *faultyHost) signProposal(
	original *consensus.Proposal, references []safety.Reference,
) *consensus.Proposal {
	block := safety.NewBlock(faulty.committee, original.Justification.Highest.Header,
		original.Block.Header.View, references)
	signature := safety.NewVote(faulty.committee, faulty.key, block.Header).Signature
	return &consensus.Proposal{Block: *block, Justification: original.Justification, Signature: signature}
}

// replaceVote makes an own vote agree with the proposal that went out, so that only an equivocator can be accused.
func (faulty *faultyHost) replaceVote(vote safety.Vote) (replaced safety.Vote, isSent bool) {
	replacement, isReplaced := faulty.replacements[vote.Header.View]
	if vote.Signer != faulty.self || !isReplaced {
		return vote, true
	}
	if replacement == nil {
		return vote, false
	}
	return safety.Vote{Header: replacement.Block.Header, Signer: faulty.self, Signature: replacement.Signature}, true
}

func (faulty *faultyHost) sendTimeout(peer int, timeout *consensus.Timeout) {
	var votes []safety.Vote
	for _, vote := range timeout.Votes {
		if vote, isSent := faulty.replaceVote(vote); isSent {
			votes = append(votes, vote)
		}
	}
	timeout.Votes = votes
	faulty.sendEnvelope(peer, consensus.KindTimeout, timeout)
}

// sendVote, for an equivocator, gives peer one or both of two versions of an own vote.
func (faulty *faultyHost) sendVote(peer int, message wire.Message) {
	vote, isSent := faulty.replaceVote(*decodeEnvelope[safety.Vote](message))
	if !isSent {
		return
	}
	isHonestSent, isConflictSent := true, false
	if vote.Signer == faulty.self && faulty.takeOpportunity(scenario.Equivocate) {
		isHonestSent, isConflictSent = selectVersions(peer, vote.Header.View)
	}
	if isHonestSent {
		faulty.sendEnvelope(peer, consensus.KindVote, vote)
	}
	if isConflictSent {
		header := vote.Header
		header.Contents = wire.HashBytes(header.Contents[:])
		faulty.sendEnvelope(peer, consensus.KindVote, safety.NewVote(faulty.committee, faulty.key, header))
		faulty.countAction(scenario.Equivocate, "conflicting_votes")
	}
}
