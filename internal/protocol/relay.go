package protocol

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Piece is the header of wire.KindPiece, whose body is one range of columns of each of the k rows of a batch.
type Piece struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	Batch wire.Digest
	Index int
	// Preferred holds the validators from which the gateway expects its certificate.
	Preferred Bitmap
}

// Fragment is the header of wire.KindFragment, whose body is the columns of a piece in the receiver's shard.
type Fragment struct {
	_       struct{} `cbor:",toarray"`
	Gateway identity.GatewayIndex
	Batch   wire.Digest
	Index   int
}

// HashFragment returns an element of ShardDelivery.FragmentDigests.
func HashFragment(domain wire.Domain, fragment []byte) wire.Digest {
	return domain.HashBulk("fragment", fragment)
}

// FragmentReport is the header of wire.KindFragmentReport. It answers a DeliveryProbe for an incomplete shard.
type FragmentReport struct {
	_       struct{} `cbor:",toarray"`
	Batch   wire.Digest
	Missing Bitmap
	// IsDownlinkFull states that the missing fragments may be waiting for the sender of the report.
	IsDownlinkFull bool
}
