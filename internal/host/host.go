// Package host defines what a validator's logic needs from its surroundings: a clock, workers and a network.
//
// All validator logic runs on one event loop and takes no locks. Package validator implements Host with
// goroutines and sockets; package simulation implements it with a seeded event queue.
package host

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// MaxCopyCount keeps retransmissions from filling a link whose queue is longer than their interval.
const MaxCopyCount = 2

// Host is called only from the event loop, and never calls back before the current event has returned.
type Host interface {
	// Now returns the local time, which peers do not trust.
	Now() time.Time
	// After runs callback on the event loop after delay, unless cancel is called first.
	After(delay time.Duration, callback func()) (cancel func())
	// Go runs work outside the event loop, then runs the completion that it returns, if not nil, on the loop.
	// work may use the store and immutable values. Completions run in any order.
	Go(work func() (completion func()))
	// Send queues message for another validator and never blocks. Delivery is authenticated and best effort:
	// a message may be lost, delayed or reordered, so every sender or receiver retries. A message whose kind and
	// header equal those of one that is still queued for the same peer is dropped. So is one that equals
	// MaxCopyCount messages in transit.
	Send(to identity.PublicKey, message wire.Message)
	// GetLinkRates returns the current estimate of the wide-area link.
	GetLinkRates() LinkRates
	// GetProgress describes the arrival of the large messages of kind from a peer.
	GetProgress(from identity.PublicKey, kind wire.Kind) Progress
	// ReadRandom fills buffer with secret random bytes.
	ReadRandom(buffer []byte)
}

// Broadcast sends message to each of keys except self. It starts after self, because validators often broadcast at the
// same moment, and would otherwise all fill the queue of the same downlink.
func Broadcast(host Host, keys []identity.PublicKey, self identity.PublicKey, message wire.Message) {
	start := slices.Index(keys, self) + 1
	for offset := range keys {
		key := keys[(start+offset)%len(keys)]
		if key != self {
			host.Send(key, message)
		}
	}
}
