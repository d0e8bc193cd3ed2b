package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestReplacedKeyOfAMemberReadsOnlyTheNextOpening(t *testing.T) {
	const memberIndex = 4
	for _, endsRound := range []bool{false, true} {
		cluster := nodetest.NewClusterWithMembers(t, memberIndex, 1, 1, nodetest.ParameterCount)
		oldKey := cluster.Validators[memberIndex].Key.GetPublicKey()
		newKey := identity.NewKeyFromSeed([32]byte{1})
		hospital := cluster.Genesis.Membership.Hospitals[memberIndex]
		hospital.Key = newKey.GetPublicKey()
		signature := newKey.Sign(membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil))
		cluster.ApproveChange(governance.NewValidatorChange(governance.ReplaceKey, hospital, signature))
		cluster.WaitUntil("round 2", func() bool { return cluster.Validators[0].Node.GetStatus().Round == 2 })
		requireAnswerCount := func(message wire.Message, expected int) {
			t.Helper()
			cluster.Delivered = nil
			cluster.Inject(memberIndex, 0, message)
			cluster.RunFor(time.Second)
			actual := 0
			for _, envelope := range cluster.Delivered {
				if envelope.To == memberIndex && envelope.Message.Kind != wire.KindPeerStatus {
					actual++
				}
			}
			if actual != expected {
				t.Errorf("endsRound=%t: kind %d gets %d answers, expected %d",
					endsRound, message.Kind, actual, expected)
			}
		}
		newQuery := func(kind wire.Kind, operation protocol.Operation, round uint64) wire.Message {
			request := protocol.Request{Operation: operation, Round: round, End: 1, Digest: &cluster.Genesis.Model}
			return wire.NewMessage(kind, protocol.Query{Client: oldKey, Request: request})
		}
		requireAnswerCount(newQuery(wire.KindQuery, protocol.GetOpening, 2), 1)
		requireAnswerCount(newQuery(wire.KindQuery, protocol.GetProvenEntries, 2), 0)
		requireAnswerCount(newQuery(wire.KindQuery, protocol.GetArtifact, 2), 0)
		artifactRequest := artifact.Request{Digest: cluster.Genesis.Model}
		requireAnswerCount(wire.NewMessage(wire.KindArtifactRequest, artifactRequest), 0)
		requireAnswerCount(wire.NewMessage(wire.KindSnapshotRequest, catchup.SnapshotRequest{}), 0)
		if endsRound {
			cluster.RunRound(cluster.Workstations[:memberIndex]...)
		} else {
			cluster.RunFor(26 * time.Second)
		}
		if _, isPeer := cluster.Validators[0].Access.Peers[oldKey]; isPeer {
			t.Errorf("endsRound=%t: the replaced key is still a peer", endsRound)
		}
	}
}
