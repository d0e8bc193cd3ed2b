package aggregator_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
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
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		envelope.IsDropped = isFaulty(envelope.From) && isVote || isStripeMessage(envelope)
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

func TestSlowSourcesDelayNoRepair(t *testing.T) {
	// The faulty validators answer just within the timeout, so none of their requests counts as lost.
	const faultyCount, batchCount, answerDelay = 4, 6, 900 * time.Millisecond
	cluster := startSubmitPhase(t, 3*faultyCount+1, batchCount)
	var responseTimes []time.Time
	slowCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindShardResponse || envelope.To != 0 {
			return
		}
		if envelope.From <= faultyCount {
			envelope.Delay = answerDelay
			slowCount++
		} else {
			responseTimes = append(responseTimes, cluster.GetTime())
		}
	}
	withholdFromValidatorZero(cluster, cluster.Workstations[batchCount:2*batchCount])
	cluster.RunFor(nodetest.PhaseTimeout / 2)
	if minCount := batchCount * (faultyCount + 1); slowCount != faultyCount || len(responseTimes) < minCount {
		t.Fatalf("faulty validators served %d shards and honest ones %d, expected %d and at least %d",
			slowCount, len(responseTimes), faultyCount, minCount)
	}
	if elapsed := responseTimes[len(responseTimes)-1].Sub(responseTimes[0]); elapsed >= answerDelay {
		t.Errorf("the repairs took %v, expected less than one slow answer of %v", elapsed, answerDelay)
	}
}

func TestSourceOfAnInvalidShardIsNotAskedAgain(t *testing.T) {
	const faultyIndex, batchCount = 12, 6
	cluster := startSubmitPhase(t, 13, batchCount)
	invalidCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse && envelope.From == faultyIndex {
			envelope.Message.Body = make([]byte, len(envelope.Message.Body))
			invalidCount++
		}
	}
	withholdFromValidatorZero(cluster, cluster.Workstations[batchCount:2*batchCount])
	cluster.RunFor(nodetest.PhaseTimeout / 2)
	if invalidCount != 1 {
		t.Errorf("the faulty validator served %d shards, expected 1", invalidCount)
	}
}

func TestOnlyTheHeadOfAChainIsRepairedEvenIfAnswersAreLost(t *testing.T) {
	const batchCount = 6
	cluster := startSubmitPhase(t, 4, batchCount)
	own := cluster.Workstations[3*batchCount:]
	var head *nodetest.Batch
	for _, workstation := range own {
		head = cluster.MakeBatch(3, nil, workstation)
		ownAcknowledgement := cluster.Validators[3].Acknowledge(1, head.Subject, nil)
		cluster.Certify(1, head, append(cluster.Deliver(head, 1, 2), ownAcknowledgement)...)
	}
	// The round now needs the shard sum of validator 0.
	cluster.Validators[3].Stop()
	responseCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse {
			responseCount++
			envelope.IsDropped = responseCount == 1
		}
	}
	cluster.Upload(cluster.Workstations[:3*batchCount]...)
	cluster.RequirePublished(cluster.Workstations...)
	if expected := cluster.Committee.GetThreshold() + 1; responseCount != expected {
		t.Errorf("%d shards were served, expected %d", responseCount, expected)
	}
}

func TestAnswersThatQueueOnASlowLinkAreNotRequestedWithoutEnd(t *testing.T) {
	const batchCount, shardTime = 6, 400 * time.Millisecond
	cluster := nodetest.NewCluster(t, 13, batchCount, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(time.Hour)
	})
	cluster.CheckIn(cluster.Workstations...)
	withheld := cluster.Workstations[batchCount : 2*batchCount]
	cluster.Mask(withheld...)
	var idleAt time.Time
	responseCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse {
			envelope.Delay = max(0, idleAt.Sub(cluster.GetTime())) + shardTime
			idleAt = cluster.GetTime().Add(envelope.Delay)
			responseCount++
		}
	}
	withholdFromValidatorZero(cluster, withheld)
	cluster.RunFor(time.Minute)
	if neededCount := batchCount * cluster.Committee.GetThreshold(); responseCount < neededCount ||
		responseCount > 3*neededCount {
		t.Errorf("%d shards were served, expected %d to %d", responseCount, neededCount, 3*neededCount)
	}
}

// withholdFromValidatorZero certifies each of workstations at another gateway of 13, so that each batch is a head.
func withholdFromValidatorZero(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	for index, workstation := range workstations {
		batch := cluster.MakeBatch(1+index, nil, workstation)
		acknowledgements := cluster.Deliver(batch, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
		own := cluster.Validators[1+index].Acknowledge(1, batch.Subject, nil)
		cluster.Certify(1, batch, append(acknowledgements, own)...)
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
