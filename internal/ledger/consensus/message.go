package consensus

import (
	"encoding/binary"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/wire"
)

// Message kinds, with the type of their value. Package ledger continues at KindLimit.
const (
	KindProposal         = wire.KindLedgerConsensusBase + iota // Proposal
	KindVote                                                   // safety.Vote
	KindTimeout                                                // Timeout
	KindCertificates                                           // safety.Certificates
	KindStatus                                                 // Status
	KindRecoveryRequest                                        // Nonce
	KindRecoveryResponse                                       // RecoveryResponse
	KindLimit
)

// Envelope is the header of every message of the ledger.
type Envelope[T any] struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint64
	// CommitteeID is computeCommitteeID of the sender's committee in a replica's message, and 0 in any other.
	CommitteeID uint64
	Value       T
}

// NewMessage returns the message that carries value in epoch. wire.Decode[Envelope[T]] parses its header.
func NewMessage[T any](kind wire.Kind, epoch uint64, value T) wire.Message {
	return wire.NewMessage(kind, Envelope[T]{Epoch: epoch, Value: value})
}

// Dispatch passes the value of message to handle. It ignores a message of another epoch.
func Dispatch[T, Sender any](message wire.Message, epoch uint64, from Sender, handle func(Sender, *T) error) error {
	envelope, err := wire.DecodeHeader[Envelope[T]](message)
	if err != nil || envelope.Epoch != epoch {
		return err
	}
	return handle(from, &envelope.Value)
}

// computeCommitteeID tells apart the epochs of one number in two certified histories. A peer of the other
// history is then ignored and not banned, also in an epoch without identity.Committee.KeysDigest.
func computeCommitteeID(committee *identity.Committee) uint64 {
	digest := wire.HashBytes(wire.Encode(committee.Keys))
	return binary.BigEndian.Uint64(digest[:])
}

func (replica *Replica) encodeMessage(kind wire.Kind, value any) wire.Message {
	envelope := Envelope[any]{Epoch: replica.committee.Epoch, CommitteeID: replica.committeeID, Value: value}
	return wire.NewMessage(kind, envelope)
}

// dispatchMessage is Dispatch for replica. It also ignores a message that names another committee.
func dispatchMessage[T any](replica *Replica, message wire.Message, from int, handle func(int, *T) error) error {
	envelope, err := wire.DecodeHeader[Envelope[T]](message)
	if err != nil || envelope.Epoch != replica.committee.Epoch {
		return err
	}
	if envelope.CommitteeID != 0 && envelope.CommitteeID != replica.committeeID {
		return nil
	}
	return handle(from, &envelope.Value)
}

// Proposal is a leader's block. Signature is the leader's vote for it: safety.NewVote(...).Signature.
type Proposal struct {
	_     struct{} `cbor:",toarray"`
	Block safety.Block
	// Justification certifies the block's parent and enters the block's view.
	Justification safety.Certificates
	Signature     identity.Signature
}

// Timeout ends its sender's voting in the view that Certificates enter.
type Timeout struct {
	_            struct{} `cbor:",toarray"`
	Certificates safety.Certificates
	// Signature signs safety.ComputeTimeoutDigest of that view and the view of Certificates.Highest.
	Signature identity.Signature
	// Votes holds the sender's vote in the view, so that anyone can form the quorum certificate,
	// and the proposer's, so that conflicting proposals meet.
	Votes []safety.Vote
}

// Status carries its sender's choice in the leader election, and lets the receiver supply what the sender lacks.
type Status struct {
	_             struct{} `cbor:",toarray"`
	RequestedTerm uint64
	View          uint64
	LockView      uint64
	CommitHeight  uint64
	// IsQuery asks for the receiver's status and for its messages of the current view.
	IsQuery bool
	// IsOffer asks for nothing. Its sender often lags, and n copies of a certificate would add to that.
	IsOffer bool
}

// Nonce ties the answers of the restart rule to one start.
type Nonce = wire.Digest

// RecoveryResponse answers a validator that has just started.
type RecoveryResponse struct {
	_            struct{} `cbor:",toarray"`
	Nonce        Nonce
	Certificates safety.Certificates
	// IsRestored states that the sender has lost its data and has not rejoined yet.
	IsRestored bool
	// Height is that of the sender's last executed block.
	Height uint64
}
