package workstation

import (
	"context"
	"time"

	"tavora.example/fedledger/internal/client/failover"
)

// earlyProbes names the goroutine that probes the own gateways shortly before the upload deadline of a round.
type earlyProbes struct {
	round  uint64
	cancel context.CancelFunc
}

// startEarlyProbes replaces those of an earlier round, which may have ended long before its deadline.
func (round *Round) startEarlyProbes() {
	ctx, cancel := context.WithCancel(round.client.pool.ctx)
	if previous := round.client.earlyProbes.Swap(&earlyProbes{round.GetNumber(), cancel}); previous != nil {
		previous.cancel()
	}
	go round.runEarlyProbes(ctx)
}

func (round *Round) stopEarlyProbes() {
	if current := round.client.earlyProbes.Load(); current != nil && current.round == round.GetNumber() {
		current.cancel()
	}
}

func (round *Round) runEarlyProbes(ctx context.Context) {
	pool := round.client.pool
	for _, probeTime := range failover.ListEarlyProbeTimes(time.Now(), round.getUploadEnd()) {
		select {
		case <-time.After(time.Until(probeTime)):
		case <-ctx.Done():
			return
		}
		pool.reportEvent(func(now time.Time) { round.client.startProbes(pool.machine.StartEarlyProbes(now)) })
	}
}
