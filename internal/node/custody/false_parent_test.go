package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// isReportedMissing returns the answer of validator 0 to the probe of gateway for subject in round 1.
func isReportedMissing(cluster *nodetest.Cluster, gateway int, subject wire.Digest) (isMissing bool) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindAcknowledgement {
			isMissing = nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header).IsMissing
		}
	}
	cluster.Inject(gateway, 0, wire.NewMessage(wire.KindShardProbe, protocol.DeliveryProbe{Round: 1, Subject: subject}))
	cluster.RunFor(4 * nodetest.Latency)
	return isMissing
}

// The parent belongs to a faulty validator and is itself never verified, so no child of the member can be.
func TestShardsWithAParentOfAnotherChainStayWithinTheMemberPool(t *testing.T) {
	const floodCount, memberIndex = 300, 4
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 1, nodetest.ParameterCount,
		func(settings *membership.Settings) { settings.OwnBatchLimit = floodCount })
	cluster.CheckInWithMembers()
	unknown := &nodetest.Batch{Subject: wire.Digest{1}, Sum: make([]uint32, nodetest.ParameterCount)}
	parent := cluster.MakeChildBatch(faultyIndex, unknown, nil, cluster.Workstations[faultyIndex])
	cluster.Deliver(parent, 0)
	var subjects []wire.Digest
	for index := range uint32(floodCount) {
		parent.Sum[0] = index
		child := cluster.MakeChildBatch(memberIndex, parent, nil, cluster.Workstations[memberIndex])
		cluster.Deliver(child, 0)
		subjects = append(subjects, child.Subject)
	}
	if !isReportedMissing(cluster, memberIndex, subjects[0]) ||
		isReportedMissing(cluster, memberIndex, subjects[floodCount-1]) {
		t.Error("validator 0 holds the oldest shard or lacks the newest, expected the opposite")
	}
}
