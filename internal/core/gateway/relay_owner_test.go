package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// No relay forwards anything, and validator 1 never acknowledges. The first batch is in transit at the deadline, and
// cannot be replaced because its workstation has left.
// Each batch would need 20 s for its pieces and 30 s for its fragments.
func TestLostPiecesLeaveTheBoundItsTimeForTheNextBatch(t *testing.T) {
	t.Parallel()
	const phaseLength, batchTime = time.Minute, 40 * time.Second
	cluster := startWithSlowLinks(t, 2, []int{0}, usePhaseLength(phaseLength))
	deadline := cluster.Elapsed + phaseLength
	link := startUplink(cluster)
	pieceBytes := map[wire.Digest]int{}
	// lastFragmentAt lists when each batch queued its last fragment, by the order of batches.
	var lastFragmentAt []time.Duration
	batchIndexes := map[wire.Digest]int{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		message := envelope.Message
		envelope.IsDropped = message.Kind == wire.KindAcknowledgement && envelope.From == 1
		if message.Kind != wire.KindPiece && message.Kind != wire.KindFragment {
			return
		}
		envelope.IsDropped = true
		if envelope.From != 0 {
			return
		}
		message.RecordQueued()
		link.queue = append(link.queue, &queuedShard{Envelope: *envelope})
		if message.Kind == wire.KindPiece {
			pieceBytes[nodetest.Decode[protocol.Piece](message.Header).Batch] += len(message.Body)
			return
		}
		batch := nodetest.Decode[protocol.Fragment](message.Header).Batch
		if _, isKnown := batchIndexes[batch]; !isKnown {
			batchIndexes[batch] = len(lastFragmentAt)
			lastFragmentAt = append(lastFragmentAt, 0)
		}
		lastFragmentAt[batchIndexes[batch]] = cluster.Elapsed - deadline
	}
	cluster.RunFor(phaseLength - 4*time.Second)
	disconnect := func(session nodetest.Session, _ *protocol.Response) { session.Close() }
	answerOnce(cluster, cluster.Workstations[0], disconnect)
	cluster.RunFor(2 * time.Second)
	cluster.Workstations[1].StartUpload(cluster.Validators[0])
	cluster.RunFor(2 * batchTime)
	cluster.RequirePublished(cluster.Workstations...)
	if len(lastFragmentAt) != 2 || lastFragmentAt[0] > batchTime || lastFragmentAt[1] > 2*batchTime {
		t.Fatalf("the batches end %v after the deadline, expected at most B and 2 B", lastFragmentAt)
	}
	// The first batch has its lead to spare, and the 10 s by which B exceeds the shards of the other validators.
	const maxBytes = (4 + 10) * uplinkBytesPerSecond
	for batch, index := range batchIndexes {
		if actual := pieceBytes[batch]; actual == 0 || index == 0 && actual > maxBytes {
			t.Errorf("batch %d sends %d bytes of pieces, expected some, and at most %d of the first",
				index, actual, maxBytes)
		}
	}
}
