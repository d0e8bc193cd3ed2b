package protocol

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Bitmap is a set of positions, least significant bit first.
type Bitmap []byte

// NewBitmap returns an empty set of positions below length.
func NewBitmap(length int) Bitmap { return make(Bitmap, (length+7)/8) }

// Set adds position.
func (bitmap Bitmap) Set(position int) { bitmap[position/8] |= 1 << (position % 8) }

// IsSet reports whether bitmap holds position. Positions past its end are absent.
func (bitmap Bitmap) IsSet(position int) bool {
	return position/8 < len(bitmap) && bitmap[position/8]&(1<<(position%8)) != 0
}

// Acknowledgement states that a validator has verified and synced its part of a check-in group or a batch.
type Acknowledgement struct {
	_           struct{} `cbor:",toarray"`
	Attestation identity.Attestation
	// Accepted holds the positions of the valid check-ins of a group. It is empty for a batch.
	Accepted Bitmap
}

// ComputeAcknowledgementDigest returns what a validator signs. subject is the digest of the whole group or manifest.
// It covers the protocol version, because a round may open again after an upgrade has deleted its shares.
func ComputeAcknowledgementDigest(domain wire.Domain, subject wire.Digest, accepted Bitmap) wire.Digest {
	return domain.Hash("acknowledgement", wire.Version, subject, accepted)
}

// VerifyAcknowledgements requires a quorum of acknowledgements of subject in round.
func VerifyAcknowledgements(
	committee *identity.Committee, round uint64, subject wire.Digest, acknowledgements []Acknowledgement,
) error {
	attestations := make([]identity.Attestation, len(acknowledgements))
	for position, acknowledgement := range acknowledgements {
		if len(acknowledgement.Accepted) > MaxGroupSize/8 {
			return fmt.Errorf("acknowledgement %d has a bitmap of %d bytes, expected at most %d",
				position, len(acknowledgement.Accepted), MaxGroupSize/8)
		}
		attestations[position] = acknowledgement.Attestation
	}
	return committee.VerifyQuorum(attestations, func(position int) wire.Digest {
		return ComputeAcknowledgementDigest(committee.GetDomain(round), subject, acknowledgements[position].Accepted)
	})
}

// DeliveryReply is the header of wire.KindAcknowledgement: an acknowledgement, or why there will be none.
type DeliveryReply struct {
	Subject         wire.Digest
	Acknowledgement *Acknowledgement `cbor:",omitempty"`
	Refusal         string           `cbor:",omitempty"`
	// IsMissing answers a DeliveryProbe for a delivery that never arrived. Beside a Refusal, it states that a later
	// copy may be accepted.
	IsMissing bool `cbor:",omitempty"`
}

// DeliveryProbe is the header of wire.KindCheckInProbe and wire.KindShardProbe. It asks for the reply to a delivery
// and follows it on the same lane, so a slow link is never sent the same bytes twice.
type DeliveryProbe struct {
	Round   uint64
	Subject wire.Digest
}
