package custody_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestOnlyRepairsThatAnHonestValidatorCanNeedHavePriority(t *testing.T) {
	const source, signer, nonSigner = 0, 1, 3
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	var actual []wire.Priority
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardRequest
		if envelope.Message.Kind == wire.KindShardResponse {
			actual = append(actual, envelope.Message.GetPriority())
		}
	}
	var requests []wire.Message
	for gateway, recipients := range [][]int{{1, 2}, {0, 2}} {
		batch := cluster.MakeBatch(gateway, nil, cluster.Workstations[gateway])
		cluster.Deliver(batch, gateway)
		own := cluster.Validators[gateway].Acknowledge(1, batch.Subject, nil)
		cluster.Certify(1, batch, append(cluster.Deliver(batch, recipients...), own)...)
		reference := protocol.ShardReference{Round: 1, Batch: batch.Subject}
		requests = append(requests, wire.NewMessage(wire.KindShardRequest, reference))
	}
	cluster.RunFor(time.Second)
	cluster.Inject(signer, source, requests[0])
	// The second request is a repetition, and the third names more than n−q hospitals.
	for _, index := range []int{0, 0, 1} {
		cluster.RunFor(10 * nodetest.Latency)
		cluster.Inject(nonSigner, source, requests[index])
	}
	cluster.RunFor(10 * nodetest.Latency)
	expected := []wire.Priority{wire.PriorityDefault, wire.PriorityRound, wire.PriorityDefault, wire.PriorityDefault}
	if !slices.Equal(actual, expected) {
		t.Errorf("the answers have the priorities %v, expected %v", actual, expected)
	}
}
