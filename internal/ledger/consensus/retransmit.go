package consensus

// maxResentReferenceCount exempts the proposals that take a slow link seconds. Their copies would hold up the leader's
// heartbeats until its gateway seems dead, whereas a lost proposal costs only a term.
const maxResentReferenceCount = 256

// Retransmit repeats this validator's messages of the current view and asks all peers for theirs.
// The caller invokes it at the start, and periodically while it waits for progress.
func (replica *Replica) Retransmit() {
	if replica.self < 0 {
		return
	}
	replica.sendStatus(AllPeers, true)
	for peer := range replica.committee.Keys {
		if peer != replica.self {
			replica.resendMessages(peer)
		}
	}
}

// resendMessages sends peer the recovery request that it has not answered, and the latest message of the view.
func (replica *Replica) resendMessages(peer int) {
	if replica.needsAnswer(peer) {
		replica.send(peer, KindRecoveryRequest, replica.config.Nonce)
	}
	replica.resendView(peer)
}

// resendView sends peer the latest of this validator's messages in the current view that peer may need.
func (replica *Replica) resendView(peer int) {
	current := &replica.current
	switch proposal, vote := current.proposals[replica.self], replica.getOwnVote(); {
	case current.ownTimeout != nil:
		replica.output.SignedMessages = append(replica.output.SignedMessages, Outgoing{peer, *current.ownTimeout})
	case proposal != nil:
		if replica.getVotes(current.view)[peer] == nil && len(proposal.Block.References) <= maxResentReferenceCount {
			replica.sendSigned(peer, KindProposal, proposal)
		}
	case vote != nil && replica.IsRecovered():
		// Before the restart rule is complete, the vote may come from an old disk and may never have been sent.
		replica.sendSigned(peer, KindVote, vote)
	}
}

func (replica *Replica) sendStatus(to int, isQuery bool) {
	replica.send(to, KindStatus, Status{
		RequestedTerm: replica.terms.Requested,
		View:          replica.current.view,
		LockView:      replica.GetCertificates().Highest.Header.View,
		CommitHeight:  replica.GetCommitHeight(),
		IsQuery:       isQuery,
	})
}

func (replica *Replica) handleStatus(from int, status *Status) error {
	replica.recordTermRequest(from, status.RequestedTerm)
	certificates := replica.GetCertificates()
	if status.IsOffer {
		if status.LockView > certificates.Highest.Header.View {
			replica.sendStatus(from, false) // The peer answers with its certificates.
		}
		return nil
	}
	replica.recordStatedTerm(from, status.RequestedTerm)
	if status.View < replica.current.view || status.LockView < certificates.Highest.Header.View ||
		status.CommitHeight < replica.GetCommitHeight() {
		replica.send(from, KindCertificates, certificates)
	}
	if status.IsQuery {
		replica.sendStatus(from, false)
		replica.resendMessages(from)
	}
	return nil
}
