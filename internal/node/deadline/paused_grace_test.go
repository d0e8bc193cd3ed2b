package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func delayShards(envelope *nodetest.Envelope) {
	if envelope.Message.Kind == wire.KindShardDelivery {
		envelope.Delay = 2 * time.Second
	}
}

// With n = 6, as with n = 60, n-q equals f+1. q validators become unreachable just after the deadline, while a punctual
// batch is in transit, and restart. Neither the heartbeats of the others nor their own stored time limits may count the
// outage toward the grace period.
func TestRestartDoesNotEndAPausedGracePeriod(t *testing.T) {
	const hospitalCount, runningCount = 6, 2
	const outage = time.Minute
	for _, stopDelay := range []time.Duration{0, outage} {
		t.Run("stopDelay="+stopDelay.String(), func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, hospitalCount, 1)
			punctual := cluster.Workstations[0]
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations...)
			deadline := cluster.GetTime().Add(punctual.FetchRoster(punctual.Home).Remaining)
			cluster.Upload(cluster.Workstations[1:]...)
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
			cluster.Intercept = delayShards
			punctual.StartUpload(punctual.Home)
			cluster.RunFor(time.Second)

			cluster.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = envelope.From >= runningCount || envelope.To >= runningCount
			}
			cluster.RunFor(stopDelay)
			for _, validator := range cluster.Validators[runningCount:] {
				validator.Stop()
			}
			cluster.RunFor(outage - stopDelay)
			cluster.Intercept = delayShards
			for _, validator := range cluster.Validators[runningCount:] {
				validator.Start()
			}
			cluster.RequireSuccess(punctual)
		})
	}
}
