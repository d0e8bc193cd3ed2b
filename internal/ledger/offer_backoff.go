package ledger

import (
	"slices"
	"time"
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
}

func (backoff *offerBackoff) recordRequest(peer, threshold int, now time.Time) {
	if len(backoff.askedValidators) >= threshold {
		backoff.retryAt = now.Add(min(now.Sub(backoff.honestAskedAt), maxOfferDelay))
		return
	}
	// The fault limit does not cover standbys.
	if !isStandbyIndex(peer) && !slices.Contains(backoff.askedValidators, peer) {
		backoff.askedValidators = append(backoff.askedValidators, peer)
		backoff.honestAskedAt = now
	}
}
