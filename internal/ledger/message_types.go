package ledger

import (
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// ListMessageTypes returns the types of the messages for which wire.Kind.IsLedger holds.
func ListMessageTypes() wire.MessageTypes {
	const itemsPerPayload, itemsPerLocator = 7, 3
	// certificates holds three certificates of the most validators.
	certificates := wire.Limits{MaxBytes: 64 << 10, MaxItemCount: 2 << 10}
	// list holds maxListLength references, locators or digests besides.
	list := wire.Limits{MaxBytes: 256 << 10, MaxItemCount: certificates.MaxItemCount + itemsPerLocator*maxListLength}
	payloads := wire.Limits{
		MaxBytes: protocol.MaxPayloadBodyBytes + 1<<10, MaxItemCount: 8 + itemsPerPayload*maxListLength,
	}
	// A response of blocks runs to the next commit proof, however far that is, so it may fill a frame with references.
	blocks := wire.Limits{MaxBytes: 16 << 20, MaxItemCount: 3 << 19}
	return wire.MessageTypes{
		consensus.KindProposal:         {Decode: decodeHeader[consensus.Proposal], Limits: list},
		consensus.KindVote:             {Decode: decodeHeader[safety.Vote], Limits: certificates},
		consensus.KindTimeout:          {Decode: decodeHeader[consensus.Timeout], Limits: certificates},
		consensus.KindCertificates:     {Decode: decodeHeader[safety.Certificates], Limits: certificates},
		consensus.KindStatus:           {Decode: decodeHeader[consensus.Status], Limits: certificates},
		consensus.KindRecoveryRequest:  {Decode: decodeHeader[consensus.Nonce], Limits: certificates},
		consensus.KindRecoveryResponse: {Decode: decodeHeader[consensus.RecoveryResponse], Limits: certificates},
		KindPing:                       {Decode: decodeHeader[Ping], Limits: certificates},
		KindPong:                       {Decode: decodeHeader[Pong], Limits: certificates},
		KindInventory:                  {Decode: decodeHeader[Inventory], Limits: list},
		KindFinalized:                  {Decode: decodeHeader[Inventory], Limits: list},

		KindBlockRequest: {Decode: decodeHeader[BlockRequest], Limits: certificates, AnswerKind: KindBlocks},
		KindBlocks:       {Decode: decodeHeader[Blocks], Limits: blocks, IsSolicited: true},
		// Each locator can cause a lookup in the store, and each payload a signature check.
		KindPayloadRequest: {
			Decode: decodeHeader[[]Locator], Limits: list, AnswerKind: KindPayloads, ItemCost: time.Microsecond,
		},
		KindPayloads: {
			Decode: decodeHeader[[]protocol.Payload], Limits: payloads, ItemCost: 5 * time.Microsecond,
			MaxPriority: wire.PriorityUrgent,
		},
	}
}

func decodeHeader[T any](header []byte) (any, error) {
	return wire.DecodeAs[consensus.Envelope[T]](header)
}
