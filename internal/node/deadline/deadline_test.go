package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func startSubmitPhase(t *testing.T, adjustments ...func(*membership.Settings)) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 2, adjustments...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

func TestUploadsEndOnThePeriod(t *testing.T) {
	const period = 30 * time.Second
	cluster := startSubmitPhase(t, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(period)
	})
	// A validator signs its notice once the heartbeats of a quorum have confirmed the deadline.
	expected := cluster.GetTime().Truncate(period).Add(period + nodetest.Latency)
	cluster.Upload(cluster.Workstations...)
	if actual := cluster.RequirePublished(cluster.Workstations...).Time; !actual.Equal(expected) {
		t.Fatalf("the uploads ended at %v, expected %v", actual, expected)
	}
}

func TestTimerPausesWithoutAQuorum(t *testing.T) {
	cluster := startSubmitPhase(t)
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.From/2 != envelope.To/2 }
	cluster.RunFor(10 * nodetest.PhaseTimeout)
	cluster.Intercept = nil
	cluster.RunFor(nodetest.PhaseTimeout / 2)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestNoticesWaitForASlowBatchInProgress(t *testing.T) {
	cluster := startSubmitPhase(t)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if kind := envelope.Message.Kind; kind == wire.KindShardDelivery || kind == wire.KindShardProbe {
			envelope.Delay = time.Duration(cluster.Genesis.Membership.Settings.GracePeriod) / 2
		}
	}
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 4*nodetest.Latency)
	cluster.Upload(cluster.Workstations[0])
	cluster.RequirePublished(cluster.Workstations...)
}

func TestLeaderCannotCloseOverACertificateThatItLacks(t *testing.T) {
	cluster := startSubmitPhase(t)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	leader := cluster.Validators[0].Node.GetStatus().Leader
	gateway := (leader + 1) % 4
	cluster.Workstations[0], cluster.Workstations[2*gateway] = cluster.Workstations[2*gateway], cluster.Workstations[0]
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == leader && len(envelope.ListPayloads(protocol.PayloadBatch)) > 0
	}
	// A scripted batch has no gateway that announces it, so only the wait for known certificates protects it.
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 20*nodetest.Latency)
	batch := cluster.MakeBatch(gateway, nil, cluster.Workstations[0])
	others := []int{(leader + 2) % 4, (leader + 3) % 4}
	certificate := append(cluster.Deliver(batch, others...),
		cluster.Validators[gateway].Acknowledge(1, batch.Subject, nil))
	cluster.Certify(1, batch, certificate...)
	cluster.RequirePublished(cluster.Workstations...)
}
