package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const liarIndex = 1

// A snapshot would make the validator abandon its aggregation, and leave a gap where its workstations' receipts are.
func TestFalseRoundDoesNotForceASnapshot(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	slow := cluster.Validators[3]
	cluster.RunFor(peers.ContactTimeout)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	snapshotCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = envelope.To == slow.Index && (kind.IsLedger() || kind == wire.KindPeerStatus)
		if kind == wire.KindSnapshotRequest {
			// The liar answers with the snapshot that it has, whichever round is requested.
			request := nodetest.Decode[catchup.SnapshotRequest](envelope.Message.Header)
			request.Round = 1
			envelope.Message = wire.NewMessage(kind, request)
		}
		if kind == wire.KindSnapshot {
			snapshotCount++
		}
	}
	cluster.RequirePublished(cluster.Workstations...)
	cluster.Inject(liarIndex, slow.Index, wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: 1, Round: 3}))
	cluster.RunFor(time.Second)
	if round := slow.Node.GetStatus().Round; round != 1 || snapshotCount == 0 {
		t.Errorf("the validator is in round %d after %d snapshots, expected round 1 after some", round, snapshotCount)
	}
}

// f validators that take turns to fall silent and reconnect could otherwise void every snapshot.
func TestReconnectingPeerDoesNotVoidASnapshot(t *testing.T) {
	t.Parallel()
	cluster, lagging, _ := newLaggingCluster(t)
	snapshotCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == liarIndex && envelope.To == lagging.Index
		if envelope.Message.Kind == wire.KindSnapshot {
			snapshotCount++
			cluster.Inject(liarIndex, lagging.Index, wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: 1}))
		}
	}
	lagging.Start()
	expected := cluster.Validators[0].Node.GetStatus().Round
	cluster.WaitUntil("the current round", func() bool { return lagging.Node.GetStatus().Round == expected })
	if snapshotCount != 1 {
		t.Errorf("%d snapshots were served, expected 1", snapshotCount)
	}
}
