// Package ratelimit divides a validator's processor time, connections and memory among the hospitals, so that no f of
// them can use up what another needs. journal/flood-budgets.md has the reasons.
//
// Work is priced from sizes and counts, not measured, so a validator that is short of CPU does not blame its peers.
package ratelimit

import (
	"context"
	"math"
	"sync"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// Prices in processor time.
const (
	MessageCost = 20 * time.Microsecond
	RequestCost = 100 * time.Microsecond
	// FetchCost is that of a peer's request that reads the store, where one lookup can load a block of megabytes.
	FetchCost = 2 * time.Millisecond
	// RoundCost is that of the small messages that an honest peer sends on one lane, or an honest client, in a round.
	RoundCost = 5 * time.Millisecond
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
	minShareCount = 16
)

// ComputeFrameCost returns the price of receiving or producing a frame, without that of its items.
func ComputeFrameCost(headerBytes, bodyBytes int) time.Duration {
	return time.Duration(headerBytes)*headerByteCost + time.Duration(bodyBytes)*bodyByteCost
}

// Share is the size of a Work.
type Share struct {
	coreCount float64
	// burst bounds the balance.
	burst time.Duration
	// pool, if not nil, pays the debts of those that wait for it, in turn.
	pool *Work
}

// ComputeShare returns the share of one among hospitalCount hospitals. Its burst holds four bodies of maxBodyBytes.
func ComputeShare(hospitalCount, maxBodyBytes int) Share {
	return Share{
		coreCount: faultyCoreCount / float64(max(minShareCount, identity.GetFaultLimit(hospitalCount))),
		burst:     ComputeFrameCost(0, 4*maxBodyBytes),
	}
}

// WithMinRate returns share with a rate that pays for at least bytesPerSecond of bodies.
func (share Share) WithMinRate(bytesPerSecond int64) Share {
	share.coreCount = max(share.coreCount, float64(bytesPerSecond)*bodyByteCost.Seconds())
	return share
}

// WithOwnHospitalRate returns share with the rate of the validator's own hospital.
func (share Share) WithOwnHospitalRate() Share {
	share.coreCount = faultyCoreCount
	return share
}

// DivideAmongMembers returns the share of one of memberCount members. Any number of them may be faulty, so together
// they get only what f hospitals do. As much again is in pool, for those that have used their own part.
func (share Share) DivideAmongMembers(memberCount int, pool *Work) Share {
	pool.SetShare(share.WithOwnHospitalRate())
	coreCount := min(share.coreCount, faultyCoreCount/float64(memberCount))
	share.burst = time.Duration(float64(share.burst) * coreCount / share.coreCount)
	share.coreCount = coreCount
	share.pool = pool
	return share
}

// Work is a token bucket of processor time that can be overdrawn, because most prices are known only afterwards.
// It is safe for concurrent use.
type Work struct {
	// turn admits one waiter at a time, in order of arrival.
	turn chan struct{}

	mutex     sync.Mutex
	share     Share
	balance   time.Duration
	updatedAt time.Time
}

// NewWork returns a bucket that is full at its first use.
func NewWork(share Share) *Work { return &Work{turn: make(chan struct{}, 1), share: share} }

// SetShare changes the rate and the burst, and keeps any debt.
func (work *Work) SetShare(share Share) {
	work.mutex.Lock()
	defer work.mutex.Unlock()
	work.share = share
}

// addToBalance adds amount and what was earned since the last call, and returns the time until any debt is paid.
func (work *Work) addToBalance(amount time.Duration) (delay time.Duration) {
	work.mutex.Lock()
	defer work.mutex.Unlock()
	now := time.Now()
	burst := work.share.burst
	earned := time.Duration(float64(now.Sub(work.updatedAt)) * work.share.coreCount)
	work.balance = min(work.balance+earned, burst)
	work.balance = min(work.balance+amount, burst)
	work.updatedAt = now
	return time.Duration(math.Ceil(float64(max(0, -work.balance)) / work.share.coreCount))
}

// Charge takes cost from the bucket.
func (work *Work) Charge(cost time.Duration) { work.addToBalance(-cost) }

// Refund puts amount into the bucket, up to its burst.
func (work *Work) Refund(amount time.Duration) { work.addToBalance(amount) }

// GetDelay returns the time until the bucket has earned its debt.
func (work *Work) GetDelay() time.Duration { return work.addToBalance(0) }

// WaitAndCharge charges cost once the bucket is out of debt.
func (work *Work) WaitAndCharge(ctx context.Context, cost time.Duration) error {
	select {
	case work.turn <- struct{}{}:
		defer func() { <-work.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for delay := work.GetDelay(); delay > 0; delay = work.GetDelay() {
		work.waitForPayment(ctx, delay)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	work.Charge(cost)
	return nil
}

// waitForPayment returns after delay, in which the bucket earns its debt, or once the pool has paid that debt.
func (work *Work) waitForPayment(ctx context.Context, delay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	work.mutex.Lock()
	share := work.share
	work.mutex.Unlock()
	debt := time.Duration(math.Ceil(float64(delay) * share.coreCount))
	if share.pool == nil {
		<-ctx.Done()
	} else if share.pool.WaitAndCharge(ctx, debt) == nil {
		work.Refund(debt)
	}
}
