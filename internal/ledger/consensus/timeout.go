package consensus

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
)

// maxTimeoutVoteCount covers the sender's vote and the proposer's.
const maxTimeoutVoteCount = 2

// recordedTimeout came from its signer, and is verified in one batch with its quorum.
type recordedTimeout struct {
	lockView  uint64
	signature identity.Signature
}

// TimeOutView ends this validator's voting in the current view and tells all peers. It is idempotent.
// All validators follow the leader's timeout, so a leader can skip a view and stay in office.
func (replica *Replica) TimeOutView() {
	if replica.current.ownTimeout != nil {
		return
	}
	signature, err := replica.rules.SignTimeout()
	if err != nil {
		return // Still recovering; the peers repeat their timeouts.
	}
	timeout := Timeout{Certificates: *replica.GetCertificates(), Signature: signature}
	for _, vote := range []*safety.Vote{replica.getOwnVote(), replica.current.proposerVote} {
		if vote != nil {
			timeout.Votes = append(timeout.Votes, *vote)
		}
	}
	replica.current.ownTimeout = new(replica.broadcastSigned(KindTimeout, timeout))
}

// IsViewContested reports whether any validator has timed out in the current view.
func (replica *Replica) IsViewContested() bool { return replica.current.timeoutCount > 0 }

func (replica *Replica) handleTimeout(from int, timeout *Timeout) error {
	if len(timeout.Votes) > maxTimeoutVoteCount {
		return fmt.Errorf("%w: a timeout with %d votes, expected at most %d",
			ErrInvalidMessage, len(timeout.Votes), maxTimeoutVoteCount)
	}
	if err := replica.AdoptCertificates(&timeout.Certificates); err != nil {
		return err
	}
	for index := range timeout.Votes {
		if err := replica.handleVote(from, &timeout.Votes[index]); err != nil {
			return err
		}
	}
	current := &replica.current
	if timeout.Certificates.GetView() != current.view {
		return nil
	}
	if current.timeouts[from] == nil {
		current.timeouts[from] = &recordedTimeout{timeout.Certificates.Highest.Header.View, timeout.Signature}
		current.timeoutCount++
	}
	replica.followTimeouts()
	replica.formTimeoutCertificate()
	return nil
}

// followTimeouts joins the leader, or f+1 validators, of which one is honest.
func (replica *Replica) followTimeouts() {
	if replica.current.timeouts[replica.GetLeader()] != nil ||
		replica.current.timeoutCount >= replica.committee.GetThreshold() {
		replica.TimeOutView()
	}
}

// formTimeoutCertificate enters the next view once a quorum has timed out, and drops timeouts that do not verify.
func (replica *Replica) formTimeoutCertificate() {
	current := &replica.current
	if current.timeoutCount < replica.committee.GetQuorum() {
		return
	}
	certificate := &safety.TimeoutCertificate{View: current.view}
	for signer, timeout := range current.timeouts {
		if timeout != nil {
			certificate.Attestations = append(certificate.Attestations,
				identity.Attestation{Signer: identity.ValidatorIndex(signer), Signature: timeout.signature})
			certificate.LockViews = append(certificate.LockViews, timeout.lockView)
		}
	}
	if replica.AdoptCertificates(&safety.Certificates{Timeout: certificate}) == nil {
		return
	}
	for signer, timeout := range current.timeouts {
		if timeout != nil && !replica.committee.Keys[signer].Verify(safety.ComputeTimeoutDigest(replica.committee,
			current.view, timeout.lockView), timeout.signature) {
			current.timeouts[signer] = nil
			current.timeoutCount--
		}
	}
}
