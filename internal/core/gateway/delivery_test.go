package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestRepeatedCopiesAreLimitedAndReachEveryValidator(t *testing.T) {
	const validatorCount, firstLossyIndex, duration = 13, 9, 12
	cluster := nodetest.NewCluster(t, validatorCount, 1, useLongPhase)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	copyCounts := map[int]int{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery &&
			envelope.To >= firstLossyIndex; envelope.IsDropped {
			copyCounts[envelope.To]++
		}
	}
	cluster.Upload(cluster.Workstations[0])
	cluster.RunFor(duration * time.Second)
	// Each of the 4 gets 3 copies at once, and then one every other second.
	for index := firstLossyIndex; index < validatorCount; index++ {
		if minCount, maxCount := 5, 3+(duration-2)/2; copyCounts[index] < minCount || copyCounts[index] > maxCount {
			t.Errorf("validator %d was sent %d copies, expected %d to %d", index, copyCounts[index], minCount, maxCount)
		}
	}
}

func TestBatchThatIsCreditedElsewhereDoesNotHoldTheClose(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	startedAt, member := cluster.GetTime(), cluster.Workstations[0]
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindAcknowledgement && envelope.To == 0
	}
	member.StartUpload(member.Home)
	cluster.RunFor(time.Second)
	member.StartUpload(cluster.Validators[1])
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.RequirePublished(append([]*nodetest.Workstation{member}, cluster.Workstations[2:]...)...)
	if elapsed, limit := cluster.GetTime().Sub(startedAt), nodetest.PhaseTimeout+time.Second; elapsed > limit {
		t.Errorf("the round ended %v after the roster, expected at most %v: the gateway held the grace period",
			elapsed, limit)
	}
}
