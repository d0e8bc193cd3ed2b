package workstation

import (
	"time"

	"tavora.example/fedledger/internal/client/failover"
)

// probeUntilUpload probes the own gateways shortly before the upload deadline, until the upload begins or the client is
// closed.
func (round *Round) probeUntilUpload() {
	pool := round.client.pool
	for _, probeTime := range failover.ListEarlyProbeTimes(time.Now(), round.getUploadEnd()) {
		select {
		case <-time.After(time.Until(probeTime)):
		case <-pool.ctx.Done():
			return
		}
		if round.hasBegunUpload.Load() {
			return
		}
		pool.reportEvent(func(now time.Time) { round.client.startProbes(pool.machine.StartEarlyProbes(now)) })
	}
}
