package protocol

import "tavora.example/fedledger/internal/wire"

// MaxPairSeedBytes limits PairSeeds.Seeds. On a slow link, more would delay the stripes by more time than they save.
const MaxPairSeedBytes = 48 << 10

// PairSeeds is the header of wire.KindPairSeeds. It states results of mask.Unmasking.ComputePairSeeds, with one part
// for each validator.
type PairSeeds struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Seeds is the part with the sender's index.
	Seeds []byte
	// NextDigests holds the wire.HashBytes of the f parts after it, cyclically.
	NextDigests []wire.Digest
}
