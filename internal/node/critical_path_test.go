package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// networkDelay is half a round trip. Each sync and each other job takes a further millisecond.
const networkDelay = 20 * time.Millisecond

// measureStep calls start for each of workstations, evenly over spread. It returns the virtual time from the last call
// until isReached holds, in network delays.
func measureStep(
	t *testing.T, cluster *nodetest.Cluster, workstations []*nodetest.Workstation, spread time.Duration,
	start func(*nodetest.Workstation, *nodetest.Validator), isReached func() bool,
) float64 {
	for _, workstation := range workstations {
		cluster.RunFor(spread / time.Duration(len(workstations)))
		start(workstation, workstation.Home)
	}
	startedAt := cluster.Elapsed
	if !cluster.RunUntil(time.Minute, isReached) {
		t.Fatal("the step has not ended after a minute")
	}
	return float64(cluster.Elapsed-startedAt) / float64(networkDelay)
}

func isPhaseCertified(cluster *nodetest.Cluster, phase protocol.Phase) bool {
	return !slices.ContainsFunc(cluster.Validators, func(validator *nodetest.Validator) bool {
		status := validator.Node.GetStatus()
		return status.Phase != phase || status.CheckpointSize < status.LogSize
	})
}

// The rounds differ in the spread of the requests, which decides how long the last certificate waits for a block.
func TestRoundTakesFewSequentialNetworkDelays(t *testing.T) {
	const roundCount, spreadStep = 12, 23 * time.Millisecond
	cluster := nodetest.NewCluster(t, 10, 1)
	random := rand.New(rand.NewPCG(1, 1))
	hasDeadlinePassed := false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.Delay = networkDelay + time.Duration(random.Int64N(int64(time.Millisecond))) - time.Millisecond/2
		hasDeadlinePassed = hasDeadlinePassed || len(envelope.ListPayloads(protocol.PayloadDropoutNotice)) > 0
	}
	cluster.RunRound(cluster.Workstations...) // The first round also skips the views of the restart rule.
	cluster.RunFor(time.Second)
	survivors := cluster.Workstations[1:]
	var checkInCount, ingestCount, closeCount float64
	for index := range roundCount {
		spread := time.Duration(index) * spreadStep
		for _, workstation := range cluster.Workstations {
			workstation.Prepare(workstation.Home)
		}
		checkInCount += measureStep(t, cluster, cluster.Workstations, spread, (*nodetest.Workstation).StartCheckIn,
			func() bool { return isPhaseCertified(cluster, protocol.PhaseSubmit) })
		cluster.Mask(survivors...)
		ingestCount += measureStep(t, cluster, survivors, spread, (*nodetest.Workstation).StartUpload,
			func() bool { return survivors[len(survivors)-1].Response != nil })
		hasDeadlinePassed = false
		measureStep(t, cluster, nil, 0, nil, func() bool { return hasDeadlinePassed })
		closeCount += measureStep(t, cluster, nil, 0, nil,
			func() bool { return isPhaseCertified(cluster, protocol.PhaseCheckIn) })
		cluster.RequirePublished(survivors...)
	}
	for _, step := range []struct {
		name            string
		count, maxCount float64
	}{{"check-in", checkInCount, 11}, {"ingest", ingestCount, 10}, {"close", closeCount, 17}} {
		t.Logf("%s: %.1f delays", step.name, step.count/roundCount)
		if step.count/roundCount > step.maxCount {
			t.Errorf("%s takes more than the expected %v delays on average", step.name, step.maxCount)
		}
	}
}
