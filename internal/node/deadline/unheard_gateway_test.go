package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// Validators 1 to 3 restart in turn during the grace period. Each hears a quorum before it hears the busy gateway 0.
func TestRestartedValidatorWaitsForTheFirstHeartbeatOfABusyGateway(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	punctual := cluster.Workstations[0]
	cluster.RunFor(punctual.FetchRoster(punctual.Home).Remaining - 100*time.Millisecond)
	punctual.Response = nil
	punctual.SendUpdate(punctual.Home, func(session nodetest.Session, response *protocol.Response) {
		request, err := punctual.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		cluster.RunAfter(6*time.Second, func() {
			session.HandleRequest(&request, func(receipt *protocol.Response) { punctual.Response = receipt })
		})
	})
	cluster.RunFor(time.Second)
	for _, restarted := range cluster.Validators[1:] {
		connectedAt := cluster.GetTime().Add(1300 * time.Millisecond)
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.From == 0 && cluster.Validators[envelope.To] == restarted {
				envelope.Delay += max(0, connectedAt.Sub(cluster.GetTime()))
			}
		}
		restarted.Stop()
		cluster.RunFor(2 * nodetest.Latency)
		restarted.Start()
		cluster.RunFor(1400 * time.Millisecond)
	}
	cluster.RequireSuccess(punctual)
	cluster.RequirePublished(cluster.Workstations...)
}
