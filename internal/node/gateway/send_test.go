package gateway_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestQuorumHasPriorityAndOnlySupersededShardsAreCanceled(t *testing.T) {
	cluster := startSubmitPhase(t, 2, useLongPhase)
	var priorities []wire.Priority
	var lastParts []wire.Message
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery {
			priorities = append(priorities, envelope.Message.GetPriority())
			if envelope.To == 3 {
				lastParts = append(lastParts, envelope.Message)
			}
		}
	}
	cluster.Upload(cluster.Workstations[0])
	cluster.Upload(cluster.Workstations[1])
	expected := slices.Repeat([]wire.Priority{wire.PriorityQuorum, wire.PriorityQuorum, wire.PriorityRound}, 2)
	if !slices.Equal(priorities, expected) {
		t.Fatalf("the priorities are %v, expected %v", priorities, expected)
	}
	if !lastParts[0].IsCanceled() || lastParts[1].IsCanceled() {
		t.Errorf("IsCanceled is %v for the parent and %v for the head, expected true and false",
			lastParts[0].IsCanceled(), lastParts[1].IsCanceled())
	}
}
