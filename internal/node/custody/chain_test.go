package custody_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestChildIsAcknowledgedOnlyAsItsParentPlusItsMembers(t *testing.T) {
	cluster, own := startSubmitPhase(t, 2)
	parent := cluster.MakeBatch(faultyIndex, nil, own[0])
	cluster.Deliver(parent, 0)
	// The shards of this child match its root and its CumulativeFingerprint, but leave out the parent's member.
	emptyParent := &nodetest.Batch{Subject: parent.Subject, Sum: make([]uint32, len(parent.Sum))}
	if count := len(cluster.Deliver(cluster.MakeChildBatch(faultyIndex, emptyParent, nil, own[1]), 0)); count != 0 {
		t.Error("a child without the sum of its parent is acknowledged")
	}
	child := cluster.MakeChildBatch(faultyIndex, parent, nil, own[1])
	// With a false CumulativeFingerprint, a repair would reject the true shards and accept those of another sum.
	delivery := nodetest.Decode[protocol.ShardDelivery](child.Deliveries[0].Header)
	delivery.Manifest.CumulativeFingerprint[0] ^= 1
	altered := &nodetest.Batch{
		Manifest: delivery.Manifest, Subject: delivery.Manifest.ComputeDigest(own[0].Opening.Domain),
		Deliveries: []wire.Message{
			wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(child.Deliveries[0].Body),
		},
	}
	if count := len(cluster.Deliver(altered, 0)); count != 0 {
		t.Error("a child with a false CumulativeFingerprint is acknowledged")
	}
	if count := len(cluster.Deliver(child, 0)); count != 1 {
		t.Errorf("the true child has %d acknowledgements, expected 1", count)
	}
}

func TestChildWaitsForItsParentOrItsOwnFinalization(t *testing.T) {
	cluster, own := startSubmitPhase(t, 2)
	parent := cluster.MakeBatch(faultyIndex, nil, own[0])
	child := cluster.MakeChildBatch(faultyIndex, parent, nil, own[1])
	if count := len(cluster.Deliver(child, 0, 1, 2)); count != 0 {
		t.Fatalf("%d validators acknowledge a child without its parent, expected 0", count)
	}
	finalizeBatch(cluster, parent, 1, 2)
	if !isShardServed(cluster, 1, child) || isShardServed(cluster, 0, child) {
		t.Fatal("expected that validator 1, which has the parent, stores the child, and that validator 0 does not")
	}
	finalizeBatch(cluster, child, 1, 2)
	if !isShardServed(cluster, 0, child) {
		t.Error("validator 0 has not stored the finalized child")
	}
	if isShardServed(cluster, 1, parent) {
		t.Error("validator 1 keeps the superseded parent in memory")
	}
}

func TestDescendantsOfARejectedBatchReturnTheirSlots(t *testing.T) {
	limit := membership.GetDefaultSettings(membership.PrivacyExact).OwnBatchLimit
	cluster, own := startSubmitPhase(t, limit)
	first := cluster.MakeBatch(faultyIndex, nil, own[0])
	cluster.Deliver(first, 0)
	last := first
	for _, workstation := range own[1:] {
		last = cluster.MakeChildBatch(faultyIndex, last, nil, workstation)
		cluster.Deliver(last, 0)
	}
	own[0].StartUpload(cluster.Validators[1])
	cluster.RequireSuccess(own[0])
	finalizeBatch(cluster, first, 1, 2)
	last = &nodetest.Batch{Sum: make([]uint32, len(first.Sum))}
	for index, workstation := range own[1:] {
		last = cluster.MakeChildBatch(faultyIndex, last, nil, workstation)
		if len(cluster.Deliver(last, 0)) != 1 {
			t.Fatalf("batch %d of the rebuilt chain is refused", index)
		}
	}
}

func finalizeBatch(cluster *nodetest.Cluster, batch *nodetest.Batch, signers ...int) {
	own := cluster.Validators[faultyIndex].Acknowledge(1, batch.Subject, nil)
	cluster.Certify(1, batch, append(cluster.Deliver(batch, signers...), own)...)
	cluster.RunFor(500 * time.Millisecond)
}

func isShardServed(cluster *nodetest.Cluster, holder int, batch *nodetest.Batch) bool {
	start := len(cluster.Delivered)
	request := protocol.ShardReference{Round: 1, Batch: batch.Subject}
	cluster.Inject(faultyIndex, holder, wire.NewMessage(wire.KindShardRequest, request))
	cluster.RunFor(4 * nodetest.Latency)
	for _, envelope := range cluster.Delivered[start:] {
		if envelope.Message.Kind == wire.KindShardResponse && envelope.From == holder &&
			nodetest.Decode[protocol.ShardReference](envelope.Message.Header).Batch == batch.Subject {
			return len(envelope.Message.Body) > 0
		}
	}
	return false
}
