// Package budget divides a validator's processor time, connections and memory among the hospitals, so that no f of
// them can use up what another needs. docs/limits.md lists the values, and journal/flood-budgets.md the reasons.
//
// Work is priced from sizes and counts, not measured, so a validator that is short of CPU does not blame its peers.
package budget

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/identity"
)

// Prices in processor time.
const (
	MessageCost   = 20 * time.Microsecond
	RequestCost   = 100 * time.Microsecond
	HandshakeCost = time.Millisecond
	// ItemCost is that of decoding one CBOR item.
	ItemCost = 100 * time.Nanosecond
	// A body passes through TLS and at most one hash. A header is also encoded or decoded, and read from the store.
	bodyByteCost   = time.Nanosecond
	headerByteCost = 4 * time.Nanosecond
)

const (
	// faultyCoreCount is the share of a core that f hospitals together get from each kind of Work.
	faultyCoreCount = 0.25
	// minShareCount keeps one hospital of a small consortium from getting far more than it can honestly use.
	minShareCount = 4
)

// ComputeFrameCost returns the price of receiving or producing a frame, without that of its items.
func ComputeFrameCost(headerBytes, bodyBytes int) time.Duration {
	return time.Duration(headerBytes)*headerByteCost + time.Duration(bodyBytes)*bodyByteCost
}

// Share is the size of a Work.
type Share struct {
	coreCount float64
	burst     time.Duration
}

// ComputeShare returns the share of one among hospitalCount hospitals. Its burst holds four bodies of maxBodyBytes.
func ComputeShare(hospitalCount, maxBodyBytes int) Share {
	const minBodyBytes = 64 << 20
	return Share{
		coreCount: faultyCoreCount / float64(max(minShareCount, identity.GetFaultLimit(hospitalCount))),
		burst:     ComputeFrameCost(0, 4*max(maxBodyBytes, minBodyBytes)),
	}
}

func (share Share) getLimit() rate.Limit { return rate.Limit(share.coreCount * float64(time.Second)) }

// Work is a token bucket of processor time that can be overdrawn, because most prices are known only afterwards.
// It is safe for concurrent use.
type Work struct {
	// limiter counts nanoseconds.
	limiter *rate.Limiter
	// turn admits one waiter at a time, in order of arrival.
	turn chan struct{}
}

// NewWork returns a full bucket.
func NewWork(share Share) *Work {
	return &Work{limiter: rate.NewLimiter(share.getLimit(), int(share.burst)), turn: make(chan struct{}, 1)}
}

// SetShare changes the rate and the burst, and keeps any debt.
func (work *Work) SetShare(share Share) {
	work.limiter.SetLimit(share.getLimit())
	work.limiter.SetBurst(int(share.burst))
}

// Charge takes cost, at most one burst, from the bucket.
func (work *Work) Charge(cost time.Duration) {
	work.limiter.ReserveN(time.Now(), min(int(cost), work.limiter.Burst()))
}

// GetDelay returns the time until the bucket is out of debt.
func (work *Work) GetDelay() time.Duration {
	return time.Duration(max(0, -work.limiter.Tokens()) / float64(work.limiter.Limit()) * float64(time.Second))
}

// WaitAndCharge charges cost once the bucket is out of debt.
func (work *Work) WaitAndCharge(ctx context.Context, cost time.Duration) error {
	select {
	case work.turn <- struct{}{}:
		defer func() { <-work.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for delay := work.GetDelay(); delay > 0; delay = work.GetDelay() {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	work.Charge(cost)
	return nil
}
