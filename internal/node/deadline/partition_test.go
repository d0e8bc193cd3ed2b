package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func splitInHalves(envelope *nodetest.Envelope) {
	envelope.IsDropped = envelope.From/2 != envelope.To/2
}

// The deadline falls after the last heartbeats, but before their absence counts as a disconnection.
func TestDeadlineDoesNotPassInAnUndetectedPartition(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.RunFor(nodetest.PhaseTimeout - peers.ContactTimeout + 3*time.Second/2)
	cluster.Intercept = splitInHalves
	cluster.RunFor(time.Minute)
	cluster.Intercept = nil
	cluster.RunFor(peers.IdleInterval)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

// A punctual batch is on a slow link when the partition begins. It is credited only if the notices still wait for it.
func TestGracePeriodDoesNotPassInAPartition(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	cluster.Intercept = splitInHalves
	cluster.Workstations[0].StartUpload(cluster.Validators[0])
	cluster.RunFor(time.Minute)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery {
			envelope.Delay = 2 * time.Second
		}
	}
	cluster.RequirePublished(cluster.Workstations...)
}
