package gateway_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 3 signs the parent and then falls silent, so the child needs validator 2, which never got the parent.
func TestValidatorThatLacksTheParentGetsItForTheChild(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running gateway": false, "restarted gateway": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startSubmitPhase(t, 2, useLongPhase)
			cluster.Upload(cluster.Workstations[2:]...)
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery && envelope.To == 2
			}
			cluster.Upload(cluster.Workstations[0])
			cluster.RunFor(time.Minute)
			if gateway := cluster.Validators[0]; isRestarted {
				gateway.Stop()
				gateway.Start()
				cluster.WaitUntil("readiness", func() bool { return gateway.Node.GetStatus().IsReady })
			}
			cluster.Intercept = nil
			cluster.Validators[3].Stop()
			cluster.Upload(cluster.Workstations[1])
			cluster.RequirePublished(cluster.Workstations...)
		})
	}
}

func TestLastBatchDoesNotWaitForTheFinalizationOfItsParent(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	cluster.Upload(cluster.Workstations[2:]...)
	// Two batches in sequence would outlast the grace period.
	delayAcknowledgements(cluster, 7*time.Second)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - time.Second)
	cluster.Workstations[0].StartUpload(cluster.Validators[0])
	cluster.RunFor(time.Second - 4*nodetest.Latency)
	cluster.Upload(cluster.Workstations[1])
	cluster.RequirePublished(cluster.Workstations...)
	requireBatchSizes(t, cluster, 1, 1)
}

func TestChainIsRebuiltAfterItsFirstBatchIsRejected(t *testing.T) {
	cluster := startSubmitPhase(t, 3, useLongPhase, limitBatchSize(1))
	delayAcknowledgements(cluster, 2*time.Second)
	own := cluster.Workstations[:3]
	for _, workstation := range own {
		workstation.StartUpload(workstation.Home)
	}
	cluster.RunFor(time.Second)
	own[0].StartUpload(cluster.Validators[1])
	cluster.RequireSuccess(own...)
	cluster.Upload(cluster.Workstations[3:]...)
	cluster.RequirePublished(cluster.Workstations...)
}

// The scripted batch stands for one that the gateway had certified just before a restart.
func TestBatchIsRebuiltOnASiblingThatIsFinalizedFirst(t *testing.T) {
	cluster := startSubmitPhase(t, 3, useLongPhase, limitBatchSize(1))
	sibling := cluster.MakeBatch(0, nil, cluster.Workstations[0])
	acknowledgements := cluster.Deliver(sibling, 1, 2, 3)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery
	}
	for _, workstation := range cluster.Workstations[1:3] {
		workstation.StartUpload(workstation.Home)
	}
	cluster.RunFor(100 * time.Millisecond)
	cluster.Intercept = nil
	cluster.Certify(1, sibling, acknowledgements...)
	cluster.RequireSuccess(cluster.Workstations[1:3]...)
	cluster.Upload(cluster.Workstations[3:]...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestChildOfABlockedBatchReleasesItsWorkstations(t *testing.T) {
	cluster := startSubmitPhase(t, 2, useLongPhase, limitBatchSize(1))
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery &&
			!nodetest.Decode[protocol.ShardDelivery](envelope.Message.Header).Manifest.Commitment.HasParent()
	}
	own := cluster.Workstations[:2]
	for _, workstation := range own {
		workstation.StartUpload(workstation.Home)
	}
	cluster.WaitForResponses(own...)
	if refusal := own[1].Response.Refusal; refusal == nil || refusal.Code != protocol.RefusalUnavailable {
		t.Errorf("the refusal is %v, expected code %s", refusal, protocol.RefusalUnavailable)
	}
}

// delayAcknowledgements delays those for gateway 0.
func delayAcknowledgements(cluster *nodetest.Cluster, delay time.Duration) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindAcknowledgement && envelope.To == 0 {
			envelope.Delay = delay
		}
	}
}

// listBatchSizes returns the member count of each certified batch of gateway 0.
func listBatchSizes(cluster *nodetest.Cluster) (sizes []int) {
	for _, manifest := range cluster.ListCertifiedBatches(cluster.Workstations[0].GetRound()) {
		if manifest.Commitment.Gateway == 0 {
			sizes = append(sizes, len(manifest.Commitment.Members))
		}
	}
	return sizes
}

func requireBatchSizes(t *testing.T, cluster *nodetest.Cluster, expected ...int) {
	t.Helper()
	if actual := listBatchSizes(cluster); !slices.Equal(actual, expected) {
		t.Errorf("the batches have %v members, expected %v", actual, expected)
	}
}
