package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func newBootstrapPeer(validator *nodetest.Validator) *auditlog.EpochValidator {
	return &auditlog.EpochValidator{Key: validator.Key.GetPublicKey(), Address: "bootstrap:1"}
}

func TestRemovedBootstrapPeerIsServedNothing(t *testing.T) {
	const removedIndex = 4
	cluster := nodetest.NewCluster(t, 5, 1)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	restarted := cluster.Validators[0]
	cluster.WaitUntil("the next epoch", func() bool { return restarted.Node.GetStatus().Epoch == 2 })
	cluster.RunFor(time.Second)
	result := cluster.RunRound(cluster.Workstations[:removedIndex]...)
	cluster.RunFor(time.Second)

	// Without a quorum, the restarted validator keeps its bootstrap peer.
	for _, validator := range cluster.Validators[:removedIndex] {
		validator.Stop()
	}
	restarted.BootstrapPeer = newBootstrapPeer(cluster.Validators[removedIndex])
	restarted.Start()
	cluster.Delivered = nil
	cluster.Inject(removedIndex, 0,
		wire.NewMessage(wire.KindArtifactRequest, artifact.Request{Digest: result.AggregateDigest}))
	cluster.Inject(removedIndex, 0, wire.NewMessage(wire.KindSnapshotRequest, catchup.SnapshotRequest{}))
	cluster.RunFor(30 * time.Second)
	servedKinds := map[wire.Kind]int{}
	for _, envelope := range cluster.Delivered {
		kind := envelope.Message.Kind
		isRequest := node.MessageTypes[kind].AnswerKind != 0 || kind == wire.KindDecline
		if envelope.To == removedIndex && !isRequest && kind != wire.KindPeerStatus {
			servedKinds[kind]++
		}
	}
	if len(servedKinds) > 0 {
		t.Errorf("the removed hospital gets messages of kinds %v, expected only requests and heartbeats", servedKinds)
	}
}

func TestBootstrapPeerOfALaterEpochIsASource(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	added := cluster.AddHospital()
	for range 3 {
		cluster.RunRound(cluster.Workstations...)
	}
	wiped := cluster.Validators[0]
	wiped.Disk = memorystore.New()
	wiped.TrustStore = nodetest.MemoryTrustStore{}
	wiped.BootstrapPeer = newBootstrapPeer(added)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == wiped.Index && envelope.From != added.Index
	}
	wiped.Start()
	cluster.WaitUntil("the next epoch", func() bool { return wiped.Node.GetStatus().Epoch == 2 })
}
