package pacing

import (
	"time"

	"tavora.example/fedledger/internal/host"
)

const (
	// A link carries a rate if its throughput is carriedFactor of it.
	carriedFactor = 0.99
	// maxHeldTime is how much data a link may hold back in a lasting queue.
	maxHeldTime = 150 * time.Millisecond
	// rampTime is the time in which a used rate grows by a factor of e on its way back to the approved one.
	rampTime = 3 * time.Second
	// The wait before that growth doubles from minRetryDelay with each failure.
	minRetryDelay, maxRetryDelay = 500 * time.Millisecond, time.Minute
	// A link that later carries recoveredFactor of its throughput at a failure was not the cause of that failure.
	recoveredFactor = 1.15
	// defaultRate is what the bounds of the deadlines assume of a hospital without a stated rate.
	defaultRate host.Rate = host.UsableShare * 100e6 / 8
)

// approvedRate keeps a direction at the rate that the ledger has approved for as long as the link carries it. The
// estimator alone takes a stalled process or the queue of a peer's link for a slow link, and needs a quorum of busy
// connections to correct that.
type approvedRate struct {
	// stated is 0 if the ledger states no rate. limit is stated, or else the result of assumeLimit.
	stated, limit host.Rate
	// level is the least rate of the direction: limit, or 0 from a failure until retryAt, or on the way between them.
	level host.Rate
	// heldTime is the data that the link has held back of level since its queue was last short.
	heldTime         time.Duration
	failedThroughput host.Rate
	retryAt          time.Time
	retryDelay       time.Duration
}

// assumeLimit lets a link without a stated rate return to what it has carried without a queue, up to defaultRate, if
// no further sample comes until expiresAt. The estimate would otherwise stay where a stall has left it.
func (approved *approvedRate) assumeLimit(added sample, expiresAt time.Time) {
	if approved.stated > 0 {
		return
	}
	if !added.isQueued() {
		approved.limit = max(approved.limit, min(host.UsableShare*added.throughput, defaultRate))
	}
	approved.level = 0
	approved.retryAt = expiresAt
}

// addSample takes a sample, and the capacity that includes it.
func (approved *approvedRate) addSample(now time.Time, added sample, capacity host.Rate) {
	throughput := min(capacity, added.throughput)
	if throughput >= min(recoveredFactor*approved.failedThroughput, carriedFactor*approved.limit) {
		approved.retryDelay = 0
	}
	if approved.level == 0 || !added.isQueued() {
		approved.heldTime = 0
		return
	}
	heldShare := carriedFactor - added.throughput/approved.level
	approved.heldTime = max(approved.heldTime+time.Duration(heldShare*host.Rate(added.duration)), 0)
	if approved.heldTime > maxHeldTime {
		approved.level = 0
		approved.failedThroughput = max(capacity, added.throughput)
		approved.retryDelay = min(max(2*approved.retryDelay, minRetryDelay), maxRetryDelay)
		approved.retryAt = now.Add(approved.retryDelay)
	}
}

// raiseLevel counts sizeBytes that have waited for tokens at rate. A link that is idle or holds back its data has none.
func (approved *approvedRate) raiseLevel(now time.Time, rate host.Rate, sizeBytes int) {
	if approved.level < approved.limit && !now.Before(approved.retryAt) {
		approved.level = min(rate+host.Rate(float64(sizeBytes)/rampTime.Seconds()), approved.limit)
	}
}
