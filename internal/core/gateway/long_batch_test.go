package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
)

// A batch takes 20 s, so the cutoff is 30 s before the deadline of 75 s.
func TestSealingOfABatchThatOutlastsTheGracePeriod(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		times         []time.Duration
		expectedSizes []int
		maxWait       time.Duration
	}{
		"pauses in a burst": {append(listTimes(38, 0, 0), 4*second, 8*second), []int{40}, 9 * second},
		"dropouts":          {listTimes(38, 0, 0), []int{38}, 6 * second},
		"steady arrivals":   {listTimes(12, 3*second/2, 3*second), []int{7, 5}, 23 * second},
		"before the cutoff": {listTimes(12, 10*second, 3*second), []int{12}, 36 * second},
		"after the cutoff":  {listTimes(2, 47*second, 4*second), []int{2}, 12 * second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startHospital(t, usePhaseLength(75*second))
			cluster.Validators[0].LinkRates.Send = computeRate(20 * second)
			if actual := runArrivals(cluster, test.times); actual > test.maxWait {
				t.Errorf("a receipt took %v, expected at most %v", actual, test.maxWait)
			}
			requireBatchSizes(t, cluster, test.expectedSizes...)
		})
	}
}

func TestPauseOfALongBatchFollowsTheTimeOfTheRequests(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		arrival, expected time.Duration
		updateCount       int
	}{
		{0, 5 * second, 20}, {20 * second, 10 * second, 20},
		// The slots suffice to replace the batch for each missing workstation.
		{0, 5 * second, 38}, {20 * second, 5 * second, 38},
	} {
		cluster := startHospital(t, usePhaseLength(8*time.Minute))
		cluster.Validators[0].LinkRates.Send = computeRate(160 * second)
		actual := runArrivals(cluster, listTimes(test.updateCount, test.arrival, 0))
		if actual.Truncate(second) != test.expected {
			t.Errorf("after %d requests at %v the receipts took %v, expected %v",
				test.updateCount, test.arrival, actual, test.expected)
		}
	}
}

func TestCutoffFollowsTheSlowValidatorThatAQuorumNeedsAfterAFailure(t *testing.T) {
	const batchTime = 8 * time.Second
	cluster := startHospital(t)
	cluster.Validators[3].LinkRates.Receive = computeRate(batchTime)
	getLead := func() time.Duration {
		cluster.RunFor(2 * peers.ContactTimeout)
		request := protocol.Request{Operation: protocol.GetOpening}
		return cluster.Validators[0].Call(cluster.Workstations[0].Key, request).CutoffLead.Round(time.Second)
	}
	if actual := getLead(); actual != 0 {
		t.Errorf("with all validators CutoffLead is %v, expected 0s", actual)
	}
	cluster.Validators[2].Stop()
	if actual := getLead(); actual != batchTime {
		t.Errorf("without a fast validator CutoffLead is %v, expected %v", actual, batchTime)
	}
}

func TestStatedReceiptTimeCoversTheWaitOfALongBatch(t *testing.T) {
	const batchTime = 20 * time.Second
	cluster := startHospital(t, usePhaseLength(2*time.Minute))
	cluster.Validators[0].LinkRates.Send = computeRate(batchTime)
	request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
	// An update waits for others, then for the cutoff, then for the previous batch, and then for its own.
	actual := cluster.Validators[0].Call(cluster.Workstations[0].Key, request).ReceiptWithin
	if expected := 4*batchTime + 20*time.Second; actual < expected {
		t.Errorf("the stated time is %v, expected at least %v", actual, expected)
	}
}
