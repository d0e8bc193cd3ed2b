package gateway_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestQuorumHasPriorityAndOnlySupersededShardsAreCanceled(t *testing.T) {
	cluster := startSubmitPhase(t, 2, useLongPhase)
	var priorities []wire.Priority
	var lastParts []wire.Message
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery {
			priorities = append(priorities, envelope.Message.GetPriority())
			if envelope.To == 3 {
				lastParts = append(lastParts, envelope.Message)
			}
		}
	}
	cluster.Upload(cluster.Workstations[0])
	cluster.Upload(cluster.Workstations[1])
	// Each batch has a draft and a manifest.
	expected := slices.Repeat([]wire.Priority{wire.PriorityQuorum, wire.PriorityQuorum, wire.PrioritySpare}, 4)
	if !slices.Equal(priorities, expected) {
		t.Fatalf("the priorities are %v, expected %v", priorities, expected)
	}
	if !lastParts[0].IsCanceled() || lastParts[2].IsCanceled() {
		t.Errorf("IsCanceled is %v for the parent and %v for the head, expected true and false",
			lastParts[0].IsCanceled(), lastParts[2].IsCanceled())
	}
}

// recordShards returns the messages with a shard that validator 1 is sent from now on.
func recordShards(cluster *nodetest.Cluster) *[]wire.Message {
	var messages []wire.Message
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery && envelope.To == 1 && len(envelope.Message.Body) > 0 {
			messages = append(messages, envelope.Message)
		}
	}
	return &messages
}

func TestShardIsSentOnceAndBeforeTheCountersignatures(t *testing.T) {
	cluster := startSubmitPhase(t, 1)
	shards := recordShards(cluster)
	startDelayedUpload(cluster, cluster.Workstations[0], func(int) time.Duration { return 2 * time.Second })
	cluster.RunFor(time.Second)
	earlyCount := len(*shards)
	cluster.RequireSuccess(cluster.Workstations[0])
	if earlyCount != 1 || len(*shards) != 1 {
		t.Errorf("%d of %d shards preceded the countersignature, expected 1 of 1", earlyCount, len(*shards))
	}
}

func TestFaultyWorkstationsWasteOneDraftOnTheLink(t *testing.T) {
	const faultyCount = 3
	cluster := startSubmitPhase(t, faultyCount+1, useLongPhase)
	shards := recordShards(cluster)
	for index, faulty := range cluster.Workstations[:faultyCount] {
		// The delay is negative from the draft with the workstation's index on.
		startDelayedUpload(cluster, faulty, func(count int) time.Duration { return time.Duration(index - count - 1) })
	}
	cluster.Upload(cluster.Workstations[faultyCount])
	if len(*shards) != 2 || !(*shards)[0].IsCanceled() {
		t.Errorf("validator 1 was sent %d shards, expected a canceled draft and the batch", len(*shards))
	}
}

func TestLostHalfOfADeliveryIsSentAgain(t *testing.T) {
	for _, isDraftLost := range []bool{false, true} {
		cluster := startSubmitPhase(t, 1, useLongPhase)
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			if message := envelope.Message; message.Kind == wire.KindShardDelivery {
				isDraft := nodetest.Decode[protocol.ShardDelivery](message.Header).IsDraft()
				envelope.IsDropped = isDraftLost && isDraft || !isDraftLost && len(message.Body) == 0
			}
		}
		cluster.Upload(cluster.Workstations...)
		cluster.RequirePublished(cluster.Workstations...)
	}
}
