package aggregator_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func startSubmitPhase(t *testing.T, hospitalCount, workstationCount int) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, hospitalCount, workstationCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

func TestSumIsExactWithGarbageCommittedWrongShardsAndWrongSums(t *testing.T) {
	// Validators 1 and 2 send wrong shards and do not vote, so the result needs validator 0, whose committed shard is
	// garbage.
	cluster := startSubmitPhase(t, 7, 1)
	isFaulty := func(index int) bool { return index == 1 || index == 2 }
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if kind := envelope.Message.Kind; isFaulty(envelope.From) &&
			(kind == wire.KindShardSum || kind == wire.KindShardResponse) {
			envelope.Message.Body = field.AsBytes(slices.Repeat([]uint32{7},
				cluster.Workstations[0].Opening.GetLayout().GetShardLength()))
		}
		envelope.IsDropped = isFaulty(envelope.From) && len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	}
	batch := cluster.MakeBatch(1, func(shards [][]uint32) {
		shards[0] = make([]uint32, len(shards[0]))
	}, cluster.Workstations[1])
	cluster.Certify(1, batch, append(cluster.Deliver(batch, 0, 2, 3, 4, 5),
		cluster.Validators[1].Acknowledge(1, batch.Subject, nil))...)
	cluster.Upload(slices.Delete(slices.Clone(cluster.Workstations), 1, 2)...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestFaultyValidatorsThatServeShardsSlowlyLoseTheirTurn(t *testing.T) {
	const faultyCount, batchCount = 4, 6
	cluster := startSubmitPhase(t, 3*faultyCount+1, batchCount)
	// Each shard of a faulty validator arrives just before the repair would count as stalled.
	var nextResponseAt time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse && envelope.To == 0 && envelope.From <= faultyCount {
			if nextResponseAt.Before(cluster.GetTime()) {
				nextResponseAt = cluster.GetTime()
			}
			nextResponseAt = nextResponseAt.Add(900 * time.Millisecond)
			envelope.Delay = nextResponseAt.Sub(cluster.GetTime())
		}
	}
	withholdFromValidatorZero(cluster, cluster.Workstations[batchCount:2*batchCount])
	// The others' deadline is far enough for the repairs, and validator 0 must have finished them by then.
	cluster.Upload(slices.Delete(slices.Clone(cluster.Workstations), batchCount, 2*batchCount+1)...)
	cluster.RequirePublished(slices.Delete(slices.Clone(cluster.Workstations), 2*batchCount, 2*batchCount+1)...)
	if !slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return envelope.From == 0 && envelope.Message.Kind == wire.KindShardSum
	}) {
		t.Fatalf("validator 0 has not repaired %d shards within %v", batchCount, nodetest.PhaseTimeout)
	}
}

func TestSlowestSourcesAreAskedLast(t *testing.T) {
	// 4 repairs run at once. The faulty validators answer just within the timeout, so they never count as failed.
	const faultyCount, batchCount, repairCount = 4, 6, 4
	cluster, requestCount := startSubmitPhase(t, 3*faultyCount+1, batchCount), 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse && envelope.To == 0 && envelope.From <= faultyCount {
			envelope.Delay, requestCount = 900*time.Millisecond, requestCount+1
		}
	}
	withholdFromValidatorZero(cluster, cluster.Workstations[batchCount:2*batchCount])
	if cluster.RunFor(nodetest.PhaseTimeout / 2); requestCount == 0 || requestCount > faultyCount*repairCount {
		t.Fatalf("the faulty validators got %d requests, expected 1 to %d", requestCount, faultyCount*repairCount)
	}
}

// withholdFromValidatorZero has gateway 1 of 13 validators certify a batch of each of workstations.
func withholdFromValidatorZero(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	for _, workstation := range workstations {
		batch := cluster.MakeBatch(1, nil, workstation)
		acknowledgements := cluster.Deliver(batch, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
		cluster.Certify(1, batch, append(acknowledgements, cluster.Validators[1].Acknowledge(1, batch.Subject, nil))...)
	}
}

func TestWrongRecoverySharesDoNotChangeTheSum(t *testing.T) {
	cluster := startSubmitPhase(t, 4, 2)
	cluster.Upload(cluster.Workstations[1:]...)
	wrong := protocol.Recovery{Shares: bytes.Repeat([]byte{1}, 32*len(cluster.Workstations))}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if payloads := envelope.ListPayloads(protocol.PayloadRecovery); len(payloads) > 0 &&
			!bytes.Equal(payloads[0].Body, wire.Encode(wrong)) {
			envelope.Delay, envelope.IsDropped = 20*nodetest.Latency, envelope.From == 0
		}
	}
	cluster.WaitForAll("the close", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Phase == protocol.PhaseRecovery
	})
	cluster.Validators[0].BroadcastPayload(1, protocol.PayloadRecovery, wrong)
	cluster.Validators[0].BroadcastPayload(1, protocol.PayloadResult, protocol.Result{})
	cluster.RequirePublished(cluster.Workstations[1:]...)
}
