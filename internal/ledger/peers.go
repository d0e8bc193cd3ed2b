package ledger

import (
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	// livenessTimeout is the silence after which a peer counts as dead. It covers two lost heartbeats.
	livenessTimeout = 5 * time.Second
	// banDuration follows an invalid message. Rejecting a forged certificate takes milliseconds of the event loop.
	banDuration = time.Second
)

// peer is what this validator has heard from another. epoch and height are that peer's unverified claims.
type peer struct {
	key           identity.PublicKey
	heardAt       time.Time
	bannedUntil   time.Time
	epoch, height uint64
	// Each peer gets one disk read of each kind at a time.
	isReadingBlocks, isReadingPayloads bool
}

// hasExecuted reports whether the peer claims to hold the block at height of epoch, or the end of that epoch.
func (peer *peer) hasExecuted(epoch, height uint64) bool {
	return peer.epoch > epoch || peer.epoch == epoch && peer.height >= height
}

func (peer *peer) recordClaim(epoch, height uint64) {
	peer.epoch = epoch
	peer.height = height
}

func (peer *peer) isAlive(now time.Time) bool {
	return peer != nil && now.Sub(peer.heardAt) < livenessTimeout
}

// peerTable holds the validators, of any epoch, that the transport has admitted.
type peerTable struct {
	byKey map[identity.PublicKey]*peer
	// order is the order of the sources of fetches. It is a different permutation on each node, or all nodes
	// would ask one validator for a block's payloads at the same time.
	order []*peer
}

func (table *peerTable) notePeer(self, key identity.PublicKey, now time.Time) *peer {
	if table.byKey == nil {
		table.byKey = make(map[identity.PublicKey]*peer)
	}
	known := table.byKey[key]
	if known == nil {
		known = &peer{key: key}
		table.byKey[key] = known
		random := rand.New(rand.NewChaCha8(wire.HashBytes(slices.Concat(self[:], key[:]))))
		table.order = slices.Insert(table.order, random.IntN(len(table.order)+1), known)
	}
	known.heardAt = now
	return known
}
