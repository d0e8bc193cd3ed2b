package ledger

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/wire"
)

// Message kinds beyond those of package consensus, with the type of the value in their consensus.Envelope.
const (
	KindBlockRequest   = consensus.KindLimit            // BlockRequest
	KindPayloadRequest = consensus.KindLimit + 1        // []Locator
	KindPong           = consensus.KindLimit + 2        // Pong
	KindPayloads       = wire.KindLedgerPayloadBase     // []protocol.Payload
	KindInventory      = wire.KindLedgerPayloadBase + 1 // Inventory: stale pending payloads
	// Inventory: those of an inventory that were finalized by its height
	KindFinalized = wire.KindLedgerPayloadBase + 2
	KindBlocks    = wire.KindLedgerPayloadBase + 3 // Blocks
	KindPing      = wire.KindLedgerPayloadBase + 4 // Ping
)

// maxListLength bounds the payloads, digests or locators in one message.
const maxListLength = safety.MaxBlockPayloadCount

// ErrInvalidMessage reports a message that no honest validator sends.
var ErrInvalidMessage = errors.New("invalid message")

// BlockRequest asks for the finalized blocks above Height or, failing that, for the certified block Missing.
type BlockRequest struct {
	_       struct{} `cbor:",toarray"`
	Height  uint64
	Missing Locator
}

// Blocks holds consecutive blocks, of which Proof finalizes the last, or one block and no proof.
type Blocks struct {
	_      struct{} `cbor:",toarray"`
	Blocks []safety.Block
	Proof  *safety.QuorumCertificate
}

// Locator names a block, or a payload with the height of a block that holds it. A pending payload has height 0.
type Locator struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Digest wire.Digest
}

// Inventory lists payloads as of the executed block at Height.
type Inventory struct {
	_       struct{} `cbor:",toarray"`
	Height  uint64
	Digests []wire.Digest
	// OwnCount is the length of the prefix of Digests whose author is the sender.
	OwnCount uint16
}

func checkListLength(length int) error {
	if length > maxListLength {
		return fmt.Errorf("%w: a list of %d items, expected at most %d", ErrInvalidMessage, length, maxListLength)
	}
	return nil
}

// handleMessage serves and syncs with any peer, and takes part in consensus only with the committee.
func (instance *instance) handleMessage(from identity.PublicKey, message wire.Message) error {
	epoch, sender := instance.committee.Epoch, instance.findAuthor(from)
	switch message.Kind {
	case KindBlockRequest:
		return instance.serveBlocks(from, message)
	case KindPayloadRequest:
		return instance.servePayloads(from, message)
	case KindBlocks:
		return consensus.Dispatch(message, epoch, from, instance.handleBlocks)
	case KindPayloads:
		defer instance.notePayloads(from)
		return consensus.Dispatch(message, epoch, sender, instance.handlePayloads)
	}
	switch {
	case sender < 0:
		return nil
	case message.Kind == KindInventory && instance.self >= 0:
		return consensus.Dispatch(message, epoch, sender, instance.handleInventory)
	case instance.isLightGateway(sender):
		return nil
	case message.Kind == KindPing:
		return consensus.Dispatch(message, epoch, sender, instance.handlePing)
	case message.Kind == KindPong:
		return consensus.Dispatch(message, epoch, sender, instance.handlePong)
	case message.Kind == KindFinalized:
		return consensus.Dispatch(message, epoch, sender, instance.handleFinalized)
	}
	return instance.replica.HandleMessage(sender, message)
}

func (instance *instance) send(to identity.PublicKey, kind wire.Kind, value any) {
	instance.host.Send(to, consensus.NewMessage(kind, instance.committee.Epoch, value))
}
