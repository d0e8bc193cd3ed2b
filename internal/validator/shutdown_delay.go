package validator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
)

// addressHandoverTime covers an agent's wait for a receipt, or its longest backoff, and its request for an opening.
const addressHandoverTime = 5 * time.Second

// shutdownDelay keeps a gateway that is moving at its old address until its workstations have fetched the opening that
// states the new one. Behind a firewall, they can learn it nowhere else.
type shutdownDelay struct {
	directory, listenAddress string
	self                     identity.PublicKey
	logger                   *slog.Logger
	// ledgerAddress is empty until the ledger lists self as the key of a hospital. Only the event loop uses it.
	ledgerAddress string
	// changedAt is nil until ledgerAddress has changed.
	changedAt atomic.Pointer[time.Time]
}

func (delay *shutdownDelay) recordAddress(access *core.Access) {
	for _, hospital := range access.Context.Membership.Hospitals {
		if hospital.Key != delay.self || hospital.Address == delay.ledgerAddress {
			continue
		}
		if delay.ledgerAddress != "" {
			delay.changedAt.Store(new(time.Now()))
		}
		delay.ledgerAddress = hospital.Address
	}
}

// computeDuration also counts an edit of listen_address, because the operator may learn of the change first.
func (delay *shutdownDelay) computeDuration() time.Duration {
	if changedAt := delay.changedAt.Load(); changedAt != nil && time.Since(*changedAt) < addressHandoverTime {
		return addressHandoverTime
	}
	if settings, err := config.Load(delay.directory); err == nil && settings.ListenAddress != delay.listenAddress {
		return addressHandoverTime
	}
	return 0
}

// stopLoopAfter stops loop once ctx has ended and the delay has passed. It returns earlier if loop stops by itself.
func (delay *shutdownDelay) stopLoopAfter(ctx context.Context, loop *eventLoop) {
	select {
	case <-ctx.Done():
	case <-loop.ctx.Done():
		return
	}
	if duration := delay.computeDuration(); duration > 0 {
		delay.logger.Info("delaying the shutdown, so that workstations learn the new address", "duration", duration)
		select {
		case <-time.After(duration):
		case <-loop.ctx.Done():
		}
	}
	loop.stop(context.Cause(ctx))
}
