package custody_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestAnswerToALightGatewayIsWithdrawnWithItsShard(t *testing.T) {
	const memberIndex = 4
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 3, nodetest.ParameterCount)
	cluster.CheckInWithMembers()
	own := cluster.Workstations[3*memberIndex:]
	head := cluster.MakeBatch(memberIndex, nil, own[0])
	cluster.Certify(1, head, cluster.DeliverToAll(head)...)
	var answer wire.Message
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardResponse {
			answer = envelope.Message
		}
	}
	reference := protocol.ShardReference{Round: 1, Batch: head.Subject}
	cluster.Inject(memberIndex, 0, wire.NewMessage(wire.KindShardRequest, reference))
	cluster.RunFor(time.Second)
	if answer.Body == nil || answer.IsCanceled() {
		t.Fatal("the shard of the head is not served")
	}
	cluster.UploadAsMember(own[1])
	cluster.WaitUntil("the withdrawal of the superseded shard", answer.IsCanceled)
}
