// Package consensus is the deterministic core of two-chain HotStuff (Jolteon) for one validator in one epoch.
//
// A Replica has no I/O and no clock. Its caller feeds it messages, tells it when a block's payloads are held and when
// a timer has expired, and performs the Output. Views order blocks and carry safety. Terms choose the leader and carry
// only liveness: validators that disagree on the leader cannot fork.
package consensus

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/wire"
)

// ErrInvalidMessage reports a message that no honest validator sends.
var ErrInvalidMessage = errors.New("invalid consensus message")

// AllPeers is the recipient of a message for every other validator.
const AllPeers = -1

// Outgoing is a message for the validator with index To, which may be the sender, or for AllPeers.
type Outgoing struct {
	To      int
	Message wire.Message
}

// Output lists the effects of the calls since the last TakeOutput.
type Output struct {
	// State is the safety state, if it has changed.
	State *safety.State
	// SignedMessages may leave only after this and every earlier State, and each voted block with its payloads, are
	// synced.
	SignedMessages []Outgoing
	// Messages may leave at once.
	Messages []Outgoing
	// Evidence is verified, and may repeat an offender.
	Evidence []safety.Evidence
}

// Config describes one validator in one epoch.
type Config struct {
	Committee *identity.Committee
	Key       *identity.PrivateKey
	// RootHeight is the height of the last block of the previous epoch.
	RootHeight uint64
	// State and Terms are the stored values, which may be outdated.
	State  safety.State
	Terms  Terms
	Policy LeaderPolicy
	// Nonce is fresh and unpredictable.
	Nonce Nonce
	// IsRestored states that State is known to be outdated.
	IsRestored bool
}

// Replica runs consensus. If its key is not in the committee, it only tracks certificates.
type Replica struct {
	config    Config
	committee *identity.Committee
	self      int
	rules     *safety.Rules
	output    Output
	blocks    []*safety.Block
	// committeeID is computeCommitteeID of committee.
	committeeID uint64

	answers        []*recoveryAnswer // by validator, for the restart rule
	executedHeight uint64
	isRestored     bool
	confirmation   *lossConfirmation

	statedTerms     []statedTerms // by validator
	terms           Terms
	requestedTerms  []uint64                   // by validator
	votes           map[uint64][]*recordedVote // by view, then by signer
	current         viewState
	viewChangeCount uint64
	// implicitProposal is newImplicitProposal of the highest certificates.
	implicitProposal *Proposal
}

// viewState is what a replica forgets when it leaves a view.
type viewState struct {
	view uint64
	// proposals holds the first proposal of each validator, since a proposal can overtake its sender's election.
	proposals []*Proposal
	// proposerVote is the signature of the leader's proposal.
	proposerVote *safety.Vote
	timeouts     []*recordedTimeout
	timeoutCount int
	ownTimeout   *wire.Message
}

// NewReplica returns a replica that runs the restart rule, starting with the first call of Retransmit.
func NewReplica(config Config) *Replica {
	validatorCount := len(config.Committee.Keys)
	replica := &Replica{
		config: config, committee: config.Committee, self: config.Committee.FindIndex(config.Key.GetPublicKey()),
		rules:   safety.NewRules(config.Committee, config.Key, config.RootHeight, config.State),
		answers: make([]*recoveryAnswer, validatorCount), isRestored: config.IsRestored,
		terms: config.Terms, requestedTerms: make([]uint64, validatorCount),
		statedTerms: slices.Repeat([]statedTerms{{unknownTerm, unknownTerm}}, validatorCount),
		votes:       make(map[uint64][]*recordedVote),
		committeeID: computeCommitteeID(config.Committee),
	}
	replica.resetView()
	replica.implicitProposal = replica.newImplicitProposal()
	if replica.self >= 0 {
		replica.requestedTerms[replica.self] = config.Terms.Requested
		replica.answers[replica.self] = &recoveryAnswer{isRestored: config.IsRestored}
		replica.updateRecovery()
	}
	return replica
}

// HandleMessage applies a message, of a kind below KindLimit, from the validator with index from.
func (replica *Replica) HandleMessage(from int, message wire.Message) error {
	if replica.self < 0 {
		return nil
	}
	switch message.Kind {
	case KindProposal:
		return dispatchMessage(replica, message, from, replica.handleProposal)
	case KindVote:
		return dispatchMessage(replica, message, from, replica.handleVote)
	case KindTimeout:
		return dispatchMessage(replica, message, from, replica.handleTimeout)
	case KindCertificates:
		return dispatchMessage(replica, message, from, func(_ int, certificates *safety.Certificates) error {
			return replica.AdoptCertificates(certificates)
		})
	case KindStatus:
		return dispatchMessage(replica, message, from, replica.handleStatus)
	case KindRecoveryRequest:
		return dispatchMessage(replica, message, from, replica.handleRecoveryRequest)
	case KindRecoveryResponse:
		return dispatchMessage(replica, message, from, replica.handleRecoveryResponse)
	}
	return fmt.Errorf("%w: unknown kind %d", ErrInvalidMessage, message.Kind)
}

// TakeOutput returns and clears the pending effects.
func (replica *Replica) TakeOutput() Output {
	output := replica.output
	output.State, replica.output = replica.rules.TakeState(), Output{}
	return output
}

// GetView returns the current view.
func (replica *Replica) GetView() uint64 { return replica.current.view }

// GetViewChangeCount returns the number of views that this replica left through a timeout certificate.
func (replica *Replica) GetViewChangeCount() uint64 { return replica.viewChangeCount }

// GetCommitHeight returns the height of the highest block that is proven to be finalized.
func (replica *Replica) GetCommitHeight() uint64 { return replica.rules.GetCommitHeight() }

// GetCertificates returns the highest certificates, which the caller must not modify.
func (replica *Replica) GetCertificates() *safety.Certificates {
	return &replica.rules.GetState().Certificates
}

// AdoptCertificates verifies and adopts those of certificates that prove something new.
func (replica *Replica) AdoptCertificates(certificates *safety.Certificates) error {
	lockView := replica.GetCertificates().Highest.Header.View
	err := replica.rules.AdoptCertificates(certificates)
	if highest := &replica.GetCertificates().Highest; highest.Header.View > lockView {
		replica.recordCertificate(highest)
	} else if replica.rules.GetView() == replica.current.view {
		return err
	}
	if replica.rules.GetView() > replica.current.view {
		if replica.GetCertificates().Timeout != nil {
			replica.viewChangeCount++
		}
		replica.resetView()
	}
	replica.implicitProposal = replica.newImplicitProposal()
	return err
}

func (replica *Replica) resetView() {
	validatorCount := len(replica.committee.Keys)
	replica.current = viewState{
		view:      replica.rules.GetView(),
		proposals: make([]*Proposal, validatorCount),
		timeouts:  make([]*recordedTimeout, validatorCount),
	}
	for view := range replica.votes {
		if !replica.isViewRecorded(view) {
			delete(replica.votes, view)
		}
	}
}

func (replica *Replica) send(to int, kind wire.Kind, value any) {
	replica.output.Messages = append(replica.output.Messages,
		Outgoing{to, replica.encodeMessage(kind, value)})
}

func (replica *Replica) sendSigned(to int, kind wire.Kind, value any) wire.Message {
	message := replica.encodeMessage(kind, value)
	replica.output.SignedMessages = append(replica.output.SignedMessages, Outgoing{to, message})
	return message
}

// broadcastSigned is sendSigned to all validators, this one included.
func (replica *Replica) broadcastSigned(kind wire.Kind, value any) wire.Message {
	message := replica.sendSigned(AllPeers, kind, value)
	replica.output.SignedMessages = append(replica.output.SignedMessages, Outgoing{replica.self, message})
	return message
}
