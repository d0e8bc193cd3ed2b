package consensus

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
)

// Votes are recorded for a window of views, one per signer and view, which bounds their memory.
const (
	pastViewCount   = 8 // to detect equivocation
	futureViewCount = 2 // votes can overtake those of the previous views
)

// recordedVote is the first vote of one signer in one view. A vote that came from its signer is verified only when
// it is used: in one batch with its quorum, or as evidence.
type recordedVote struct {
	safety.Vote
	isVerified bool
	isProposal bool
}

func (replica *Replica) isViewRecorded(view uint64) bool {
	return view <= replica.current.view+futureViewCount && view+pastViewCount >= replica.current.view
}

func (replica *Replica) handleVote(from int, vote *safety.Vote) error {
	if int(vote.Signer) >= len(replica.committee.Keys) {
		return fmt.Errorf("%w: a vote by validator %d of %d",
			ErrInvalidMessage, vote.Signer, len(replica.committee.Keys))
	}
	if !replica.isViewRecorded(vote.Header.View) {
		return nil
	}
	recorded := replica.getVotes(vote.Header.View)[vote.Signer]
	if recorded != nil && recorded.Header == vote.Header {
		return nil
	}
	mustVerify := recorded != nil || int(vote.Signer) != from
	if mustVerify {
		if err := vote.Verify(replica.committee); err != nil {
			return err
		}
	}
	replica.recordVote(vote, mustVerify)
	replica.formQuorumCertificate(vote.Header)
	return nil
}

func (replica *Replica) getVotes(view uint64) []*recordedVote {
	if replica.votes[view] == nil {
		replica.votes[view] = make([]*recordedVote, len(replica.committee.Keys))
	}
	return replica.votes[view]
}

// recordVote returns the vote that counts for the signer. vote must be verified unless it is the signer's first.
func (replica *Replica) recordVote(vote *safety.Vote, isVerified bool) *recordedVote {
	votes := replica.getVotes(vote.Header.View)
	switch first := votes[vote.Signer]; {
	case first != nil && first.Header == vote.Header:
		first.Vote, first.isVerified = *vote, true
	case first != nil && (first.isVerified || first.Verify(replica.committee) == nil):
		first.isVerified = true
		replica.output.Evidence = append(replica.output.Evidence, safety.Evidence{First: first.Vote, Second: *vote})
	default:
		votes[vote.Signer] = &recordedVote{Vote: *vote, isVerified: isVerified}
	}
	return votes[vote.Signer]
}

// recordCertificate compares the votes in a verified certificate with the recorded ones. A proposal that lost to the
// certified block is shown to all peers, because some of them may hold another by the same proposer.
func (replica *Replica) recordCertificate(certificate *safety.QuorumCertificate) {
	header := certificate.Header
	if vote := replica.current.proposerVote; vote != nil && vote.Header.View == header.View && vote.Header != header {
		replica.sendSigned(AllPeers, KindVote, vote)
	}
	// Faulty validators can complete a certificate for this validator alone. The others would then wait for a vote that
	// it no longer casts, so its status makes them ask for the certificate.
	if vote := replica.rules.GetState().LastVote; replica.self >= 0 && (vote == nil || vote.Header != header) {
		replica.send(AllPeers, KindStatus, Status{LockView: header.View, IsOffer: true})
	}
	for _, attestation := range certificate.Attestations {
		replica.recordVote(&safety.Vote{
			Header: header, Signer: attestation.Signer, Signature: attestation.Signature,
		}, true)
	}
}

// formQuorumCertificate adopts a certificate for header once a quorum has voted, and drops votes that do not verify.
func (replica *Replica) formQuorumCertificate(header safety.Header) {
	if header.View <= replica.GetCertificates().Highest.Header.View {
		return
	}
	votes, certificate := replica.getVotes(header.View), safety.QuorumCertificate{Header: header}
	for _, vote := range votes {
		if vote != nil && vote.Header == header {
			certificate.Attestations = append(certificate.Attestations,
				identity.Attestation{Signer: vote.Signer, Signature: vote.Signature})
		}
	}
	if len(certificate.Attestations) < replica.committee.GetQuorum() {
		return
	}
	if replica.AdoptCertificates(&safety.Certificates{Highest: certificate}) == nil {
		return
	}
	for _, attestation := range certificate.Attestations {
		if vote := votes[attestation.Signer]; !vote.isVerified {
			if vote.isVerified = vote.Verify(replica.committee) == nil; !vote.isVerified {
				votes[attestation.Signer] = nil
			}
		}
	}
}
