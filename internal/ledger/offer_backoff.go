package ledger

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// maxOfferDelay is the time of a whole answer at about 15 Mbit/s. It also bounds what lost answers can cost.
const maxOfferDelay = 4 * time.Second

// offerBackoff spaces the requests for one announced payload, because each adds a copy to a downlink that may be the
// cause of its delay. It starts once an honest validator has been asked, so withheld answers cannot lengthen it.
type offerBackoff struct {
	// askedValidators lists the first f+1 validators that got a request, and honestAskedAt is when the last of them
	// did.
	askedValidators []int
	honestAskedAt   time.Time
	retryAt         time.Time
	// retriedPeers lists those that got a later request, since the last pass that found no other announcer. dueAt is
	// the time of the first pass from retryAt on.
	retriedPeers []int
	dueAt        time.Time
}

// admitPeer reports whether peer may get the next request. A retried peer yields to all others for one pass, because
// faulty peers can move offerCursor past the honest announcers while the request is delayed.
func (backoff *offerBackoff) admitPeer(peer int, now time.Time) bool {
	if now.Before(backoff.retryAt) {
		return false
	}
	if backoff.dueAt.IsZero() {
		backoff.dueAt = now
	}
	return now.After(backoff.dueAt) || !slices.Contains(backoff.retriedPeers, peer)
}

func (backoff *offerBackoff) recordRequest(peer int, committee *identity.Committee, now time.Time) {
	if len(backoff.askedValidators) >= committee.GetThreshold() {
		backoff.retryAt = now.Add(min(now.Sub(backoff.honestAskedAt), maxOfferDelay))
		backoff.dueAt = time.Time{}
		if slices.Contains(backoff.retriedPeers, peer) {
			backoff.retriedPeers = nil
		}
		backoff.retriedPeers = append(backoff.retriedPeers, peer)
		return
	}
	// The fault limit does not cover light gateways.
	if peer < len(committee.Keys) && !slices.Contains(backoff.askedValidators, peer) {
		backoff.askedValidators = append(backoff.askedValidators, peer)
		backoff.honestAskedAt = now
	}
}
