package workstation

import (
	"context"
	"errors"
	"time"

	"tavora.example/fedledger/internal/client/failover"
)

var errWithdrawn = errors.New("the heartbeats of the first gateway have resumed")

// waitToCountersign waits while a batch at the own gateway is exclusive, and then starts the timeout of batch.
func (attempt *attempt) waitToCountersign(ctx context.Context, batch failover.Batch) error {
	pool := attempt.client.pool
	var isWithdrawn bool
	pool.reportEvent(func(time.Time) { isWithdrawn = attempt.state.WithdrawIfRedundant() })
	if isWithdrawn {
		return errWithdrawn
	}
	for ctx.Err() == nil {
		pool.mutex.Lock()
		delay := attempt.state.GetCountersignDelay(time.Now())
		changed := pool.changed
		pool.mutex.Unlock()
		if delay == 0 {
			pool.reportEvent(func(now time.Time) { attempt.state.RecordCommitment(now, batch) })
			return nil
		}
		select {
		case <-time.After(delay):
		case <-changed:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
