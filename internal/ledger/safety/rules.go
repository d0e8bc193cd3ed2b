// Package safety holds a validator's signing key and the rules of two-chain HotStuff (Jolteon) that decide what it
// signs.
//
// No fork is possible while at most f validators break these rules, whatever the layers above do, provided that the
// caller syncs the State from TakeState before a signature leaves the process. The package has no I/O and no clock.
package safety

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// Reasons for which Rules refuses to sign.
var (
	ErrRecovering = errors.New("the restart rule is not complete")
	ErrViewClosed = errors.New("the view is closed to votes")
	ErrLocked     = errors.New("the proposal does not extend the locked block")
)

// State is what a validator must remember across a crash, for one epoch.
type State struct {
	_            struct{} `cbor:",toarray"`
	Certificates Certificates
	// LastVote is nil before the first vote.
	LastVote *Vote
	// TimeoutView is the last view for which a timeout was signed.
	TimeoutView uint64
	// Floor is the last view in which the validator may have voted before it started.
	Floor uint64
}

// NewState returns the state at the start of an epoch whose first block follows rootHeight.
func NewState(rootHeight uint64) State {
	return State{Certificates: Certificates{Highest: QuorumCertificate{Header: NewRootHeader(rootHeight)}}}
}

// Rules signs votes and timeouts for one validator in one epoch.
type Rules struct {
	committee   *identity.Committee
	key         *identity.PrivateKey
	rootHeight  uint64
	state       State
	isChanged   bool
	isRecovered bool
}

// NewRules returns rules that continue from state, which may be outdated. They sign nothing before FinishRecovery.
func NewRules(committee *identity.Committee, key *identity.PrivateKey, rootHeight uint64, state State) *Rules {
	return &Rules{committee: committee, key: key, rootHeight: rootHeight, state: state}
}

// GetState returns the current state, which the caller must not modify.
func (rules *Rules) GetState() *State { return &rules.state }

// GetView returns the current view.
func (rules *Rules) GetView() uint64 { return rules.state.Certificates.GetView() }

// GetCommitHeight returns the height of the highest block that is proven to be finalized.
func (rules *Rules) GetCommitHeight() uint64 {
	if proof := rules.state.Certificates.GetCommitProof(); proof != nil {
		return proof.Header.Height - 1
	}
	return rules.rootHeight
}

// TakeState returns a copy of the state if it has changed since the last call, and nil otherwise.
func (rules *Rules) TakeState() *State {
	if !rules.isChanged {
		return nil
	}
	rules.isChanged = false
	state := rules.state
	return &state
}

// IsRecovered reports whether FinishRecovery was called.
func (rules *Rules) IsRecovered() bool { return rules.isRecovered }

// FinishRecovery enables signing. The caller has adopted the certificates of a quorum, fetched with a fresh nonce.
// A vote in view v implies that a quorum synced a certificate of view v-2, so no earlier vote lies above the floor.
func (rules *Rules) FinishRecovery() {
	certifiedView := rules.GetView() - 1
	rules.state.Floor = max(rules.state.Floor, certifiedView+2)
	rules.isRecovered, rules.isChanged = true, true
}

// CanVote reports whether the validator may still vote or propose in the current view.
func (rules *Rules) CanVote() bool {
	state, view := &rules.state, rules.GetView()
	return rules.isRecovered && view > state.Floor && view > state.TimeoutView &&
		(state.LastVote == nil || view > state.LastVote.Header.View)
}

// SignVote votes for block. justification holds the certificate of its parent and, unless the parent is of the previous
// view, the timeout certificate of that view. The conditions are:
//  1. The block is of the current view, which is above the floor and has neither a vote nor a timeout yet.
//  2. It is a well-formed child of a certified block, and the validator's lock is at least that block.
//  3. The parent is of the previous view, or at least as high as every lock in a timeout certificate of that view.
func (rules *Rules) SignVote(block *Block, justification *Certificates) (Vote, error) {
	if !rules.isRecovered {
		return Vote{}, ErrRecovering
	}
	if err := rules.AdoptCertificates(justification); err != nil {
		return Vote{}, err
	}
	view, parent := block.Header.View, &justification.Highest
	if view != rules.GetView() || !rules.CanVote() {
		return Vote{}, fmt.Errorf("%w: view=%d, currentView=%d, floor=%d",
			ErrViewClosed, view, rules.GetView(), rules.state.Floor)
	}
	if err := block.VerifyChild(rules.committee, parent.Header); err != nil {
		return Vote{}, err
	}
	if parent.Header != rules.state.Certificates.Highest.Header && parent.Header != NewRootHeader(rules.rootHeight) {
		if err := parent.Verify(rules.committee); err != nil {
			return Vote{}, err
		}
	}
	if err := rules.checkLock(block.Header, justification.Timeout); err != nil {
		return Vote{}, err
	}
	vote := NewVote(rules.committee, rules.key, block.Header)
	rules.state.LastVote, rules.isChanged = &vote, true
	return vote, nil
}

// checkLock tries the validator's own timeout certificate first, because that one is verified already.
func (rules *Rules) checkLock(header Header, offered *TimeoutCertificate) error {
	isPermittedBy := func(timeout *TimeoutCertificate) bool {
		return timeout != nil && timeout.View+1 == header.View && header.ParentView >= timeout.GetLockView()
	}
	switch {
	case header.ParentView+1 == header.View || isPermittedBy(rules.state.Certificates.Timeout):
		return nil
	case isPermittedBy(offered):
		return offered.Verify(rules.committee)
	}
	return fmt.Errorf("%w: view=%d, parentView=%d", ErrLocked, header.View, header.ParentView)
}

// SignTimeout closes the current view to votes and signs it with the view of the highest quorum certificate.
func (rules *Rules) SignTimeout() (identity.Signature, error) {
	if !rules.isRecovered {
		return identity.Signature{}, ErrRecovering
	}
	view := rules.GetView()
	rules.state.TimeoutView, rules.isChanged = view, true
	return rules.key.Sign(ComputeTimeoutDigest(rules.committee, view, rules.state.Certificates.Highest.Header.View)),
		nil
}
