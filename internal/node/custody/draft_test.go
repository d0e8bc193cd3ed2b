package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// splitDelivery returns the halves of the delivery of batch to validator 0.
func splitDelivery(batch *nodetest.Batch) (draft, manifest wire.Message) {
	header := protocol.ShardDelivery{Round: 1}
	header.Manifest.Commitment.Root = batch.Manifest.Commitment.Root
	whole := batch.Deliveries[0]
	return wire.NewMessage(whole.Kind, header).WithBody(whole.Body), whole.WithBody(nil)
}

// countAcknowledgements sends validator 0 messages, and counts its acknowledgements of batch.
func countAcknowledgements(cluster *nodetest.Cluster, batch nodetest.Batch, messages ...wire.Message) (count int) {
	for _, message := range messages {
		batch.Deliveries = []wire.Message{message}
		count += len(cluster.Deliver(&batch, 0))
	}
	return count
}

func TestSplitDeliveryIsAcknowledgedOnlyWithBothHalves(t *testing.T) {
	for _, test := range []struct {
		names         []string
		expectedCount int
	}{
		{[]string{"draft", "manifest"}, 1},
		{[]string{"manifest", "draft"}, 1},
		{[]string{"other draft", "draft", "draft", "manifest"}, 1},
		{[]string{"manifest", "whole"}, 1},
		{[]string{"manifest", "manifest"}, 0},
		{[]string{"wrong shard", "manifest"}, 0},
		// A validator keeps one half for each gateway.
		{[]string{"draft", "other draft", "manifest"}, 0},
	} {
		cluster, own := startSubmitPhase(t, 2)
		batch := cluster.MakeBatch(faultyIndex, nil, own[0])
		draft, manifest := splitDelivery(batch)
		otherDraft, _ := splitDelivery(cluster.MakeBatch(faultyIndex, nil, own[1]))
		messagesByName := map[string]wire.Message{
			"draft": draft, "manifest": manifest, "whole": batch.Deliveries[0],
			"other draft": otherDraft, "wrong shard": draft.WithBody(otherDraft.Body),
		}
		actualCount := 0
		for _, name := range test.names {
			actualCount += countAcknowledgements(cluster, *batch, messagesByName[name])
		}
		if actualCount != test.expectedCount {
			t.Errorf("%q got %d acknowledgements, expected %d", test.names, actualCount, test.expectedCount)
		}
	}
}

func TestDraftOfAMemberIsNotKept(t *testing.T) {
	const memberIndex = 4
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 1, nodetest.ParameterCount)
	cluster.CheckInWithMembers()
	batch := cluster.MakeBatch(memberIndex, nil, cluster.Workstations[memberIndex])
	draft, manifest := splitDelivery(batch)
	splitCount := countAcknowledgements(cluster, *batch, draft, manifest)
	wholeCount := countAcknowledgements(cluster, *batch, batch.Deliveries[0])
	if splitCount != 0 || wholeCount != 1 {
		t.Errorf("the halves got %d acknowledgements and the whole %d, expected 0 and 1", splitCount, wholeCount)
	}
}
