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

func TestMedianBatchTimeFollowsTheMajority(t *testing.T) {
	const acknowledgementDelay = 2 * time.Second
	cluster := nodetest.NewCluster(t, 7, 2, useLongPhase)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	const slowCount = 2
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindAcknowledgement && envelope.To < slowCount {
			envelope.Delay = acknowledgementDelay
		}
	}
	requireMedian := func(description string, minimum, maximum time.Duration) {
		t.Helper()
		if actual := cluster.Validators[6].Node.GetStatus().MedianBatchTime; actual < minimum || actual > maximum {
			t.Fatalf("with %s the median is %v, expected %v to %v", description, actual, minimum, maximum)
		}
	}
	cluster.Upload(cluster.Workstations[:6]...)
	cluster.RunFor(3 * time.Second)
	requireMedian("batches at 3 of 7 gateways", 0, 0)
	cluster.Upload(cluster.Workstations[6:12]...)
	cluster.RunFor(3 * time.Second)
	requireMedian("2 slow gateways and 4 fast ones", 1, acknowledgementDelay/4)
	cluster.Validators[5].Stop()
	cluster.RunFor(6 * time.Second)
	requireMedian("2 slow gateways, 3 fast ones and a stopped one", acknowledgementDelay, 2*acknowledgementDelay)
}

func TestMedianBatchTimeIsUnknownDuringAndJustAfterAPartition(t *testing.T) {
	cluster := startSubmitPhase(t, 2, useLongPhase)
	cluster.Upload(cluster.Workstations[1:]...)
	for _, step := range []struct {
		isSplit, isKnown bool
		duration         time.Duration
	}{
		{false, true, 3 * time.Second}, {true, false, 6 * time.Second}, {false, false, 3 * time.Second},
		{false, true, 5 * time.Second},
	} {
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			envelope.IsDropped = step.isSplit && envelope.From/2 != envelope.To/2
		}
		cluster.RunFor(step.duration)
		if actual := cluster.Validators[0].Node.GetStatus().MedianBatchTime; (actual > 0) != step.isKnown {
			t.Fatalf("the median is %v after step %+v", actual, step)
		}
	}
}

// stallBatches uploads all updates, and drops all acknowledgements for duration.
func stallBatches(cluster *nodetest.Cluster, duration time.Duration) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindAcknowledgement
	}
	for _, member := range cluster.Workstations {
		member.StartUpload(member.Home)
	}
	cluster.RunFor(duration)
}

func TestMedianBatchTimeIsUnknownWhileTheFirstBatchesArePending(t *testing.T) {
	cluster := startSubmitPhase(t, 1, useLongPhase)
	stallBatches(cluster, 2*time.Second)
	if actual := cluster.Validators[0].Node.GetStatus().MedianBatchTime; actual != 0 {
		t.Errorf("the median is %v, expected 0", actual)
	}
}

func TestBatchIsOpenFromMostUploadsUntilItIsSealed(t *testing.T) {
	cluster := startSubmitPhase(t, 3, useLongPhase)
	for index, expected := range []bool{false, true, false} {
		member := cluster.Workstations[index]
		member.StartUpload(member.Home)
		cluster.RunFor(100 * time.Millisecond)
		if actual := cluster.Validators[0].Node.GetStatus().HasOpenBatch; actual != expected {
			t.Errorf("HasOpenBatch is %t after %d of 3 uploads, expected %t", actual, index+1, expected)
		}
	}
}

func TestPendingBatchesRaiseTheMedianBatchTime(t *testing.T) {
	const stallTime = 8 * time.Second
	cluster := nodetest.NewCluster(t, 4, 1, useLongPhase)
	cluster.RunRound(cluster.Workstations...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	stallBatches(cluster, stallTime)
	if actual := cluster.Validators[0].Node.GetStatus().MedianBatchTime; actual < stallTime-2*time.Second ||
		actual > stallTime {
		t.Errorf("the median is %v, expected up to 2 s less than %v", actual, stallTime)
	}
}
