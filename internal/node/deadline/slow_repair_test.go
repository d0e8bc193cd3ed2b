package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// startRoundWithOneNotice closes a round in which validator 0 must repair a shard. The faulty validator sends a failure
// notice, and no sum or vote. Each message then passes through intercept.
func startRoundWithOneNotice(t *testing.T, parameterCount int, intercept func(*nodetest.Envelope)) *nodetest.Cluster {
	cluster := nodetest.NewClusterOfSize(t, 4, 1, parameterCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = kind == wire.KindShardDelivery && envelope.From == 1 && envelope.To == 0 ||
			envelope.From == faultyIndex && (kind == wire.KindShardSumDigest || kind == wire.KindShardSum ||
				len(envelope.ListPayloads(protocol.PayloadResult)) > 0)
		intercept(envelope)
	}
	cluster.Upload(cluster.Workstations...)
	waitForPhase(cluster, protocol.PhaseRecovery)
	cluster.Validators[faultyIndex].BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{})
	return cluster
}

func TestOneFailureNoticeDoesNotFailARoundDuringASlowRepair(t *testing.T) {
	t.Parallel()
	const repairTime = 70 * time.Minute
	isRepairSlow := true
	cluster := startRoundWithOneNotice(t, 200_000, func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.IsDropped || isRepairSlow && envelope.Message.Kind == wire.KindShardResponse
	})
	cluster.CountReceivedBytes = func(_ identity.PublicKey, to int, kind wire.Kind) int {
		if to != 0 || kind != wire.KindShardResponse {
			return 0
		}
		return int(cluster.Elapsed / (20 * time.Millisecond))
	}
	cluster.RunFor(repairTime)
	isRepairSlow = false
	cluster.CountReceivedBytes = nil
	cluster.RequirePublished(cluster.Workstations...)
}

func TestFalseProgressDelaysTheFailureOfARoundForABoundedTime(t *testing.T) {
	t.Parallel()
	cluster := startRoundWithOneNotice(t, nodetest.ParameterCount, func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.IsDropped || envelope.Message.Kind == wire.KindShardResponse
	})
	dropShards := cluster.Intercept
	falsifyHeartbeats(cluster, func(status *peers.Status) { status.IsBusy = true })
	interceptHeartbeat := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		interceptHeartbeat(envelope)
		dropShards(envelope)
	}
	cluster.RunFor(4 * failureTime)
	if result := cluster.WaitForResult(cluster.Workstations[0]); result.Outcome != auditlog.OutcomeFailed {
		t.Errorf("the outcome is %s, expected %s", result.Outcome, auditlog.OutcomeFailed)
	}
}
