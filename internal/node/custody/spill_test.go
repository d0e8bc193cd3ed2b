package custody_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// A faulty member delivers 300 batches and orders none, which pushes the shards of two honest members out of memory.
func TestShardsBeyondTheMemberPoolMoveToTheDiskAndReturn(t *testing.T) {
	const hospitalSize, floodCount, poolCount = 9, 300, 3 + 256
	cluster := nodetest.NewClusterWithMembers(t, 4, 3, hospitalSize, nodetest.ParameterCount,
		func(settings *membership.Settings) {
			settings.OwnBatchLimit = floodCount
			settings.SubmitTimeout = membership.Duration(10 * time.Second)
		})
	cluster.CheckInWithMembers()
	hospitals := slices.Collect(slices.Chunk(cluster.Workstations, hospitalSize))
	whole := cluster.MakeBatch(4, nil, hospitals[4]...)
	wholeAcknowledgements := cluster.DeliverToAll(whole)
	parent := cluster.MakeBatch(5, nil, hospitals[5][:4]...)
	parentAcknowledgements := cluster.DeliverToAll(parent)
	empty := &nodetest.Batch{Sum: make([]uint32, nodetest.ParameterCount)}
	for subset := 1; subset <= floodCount; subset++ {
		members := slices.DeleteFunc(slices.Clone(hospitals[6]), func(member *nodetest.Workstation) bool {
			return subset>>(member.ID%hospitalSize)&1 == 0
		})
		cluster.Deliver(cluster.MakeChildBatch(6, empty, nil, members...), 1)
	}
	blobNames := strings.Join(cluster.Validators[1].Disk.ListBlobs(custody.BlobDirectory), " ")
	if actual, expected := strings.Count(blobNames, "spill"), floodCount+2-poolCount; actual != expected {
		t.Errorf("%d shards have left the memory, expected %d", actual, expected)
	}

	child := cluster.MakeChildBatch(5, parent, nil, hospitals[5][4:]...)
	childAcknowledgements := cluster.DeliverToAll(child)
	if len(childAcknowledgements) != 4 {
		t.Fatalf("the child of a spilled batch has %d acknowledgements, expected 4", len(childAcknowledgements))
	}
	cluster.Certify(1, whole, wholeAcknowledgements...)
	cluster.Certify(1, parent, parentAcknowledgements...)
	cluster.Certify(1, child, childAcknowledgements...)
	cluster.Upload(cluster.Workstations[:4*hospitalSize]...)
	cluster.RequirePublished(cluster.Workstations[:6*hospitalSize]...)
	hasSent := func(kind wire.Kind) bool {
		return slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
			return envelope.From == 1 && envelope.Message.Kind == kind
		})
	}
	if !hasSent(wire.KindShardSumDigest) || hasSent(wire.KindShardRequest) {
		t.Error("validator 1 has no shard sum or has repaired a shard, expected it to read its own disk")
	}
}
