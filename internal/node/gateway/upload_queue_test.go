package gateway_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func useLongPhase(settings *membership.Settings) {
	settings.SubmitTimeout = membership.Duration(10 * time.Minute)
}

func TestGuestQueueTimeoutIgnoresThePhaseAndGrowsWithEarlierWaits(t *testing.T) {
	// Each second 8 uploads stall and the next 8 start, so the guests ahead fill the link for 10 s.
	const aheadCount, workstationCount = 80, 83
	cluster := nodetest.NewCluster(t, 4, workstationCount, useLongPhase, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	members := append(slices.Clone(cluster.Workstations[:workstationCount+2]), cluster.Workstations[2*workstationCount],
		cluster.Workstations[3*workstationCount])
	cluster.CheckIn(members...)
	cluster.Mask(members[0])
	startedAt := cluster.GetTime()
	queuedFor := append(slices.Repeat([]time.Duration{math.MaxInt64}, aheadCount), 0, math.MinInt64,
		4500*time.Millisecond)
	var refusalTimes []time.Duration
	for index, guest := range members[:workstationCount] {
		request := protocol.Request{Operation: protocol.BeginUpload, Round: 1, QueuedFor: queuedFor[index]}
		cluster.Validators[1].Node.OpenSession(guest.Key.GetPublicKey()).HandleRequest(&request,
			func(response *protocol.Response) {
				if response.Refusal != nil {
					refusalTimes = append(refusalTimes, cluster.GetTime().Sub(startedAt).Truncate(time.Second))
				}
			})
	}
	cluster.RunFor(15 * time.Second)
	if expected := []time.Duration{6 * time.Second, 6 * time.Second, 9 * time.Second}; !slices.Equal(refusalTimes,
		expected) {
		t.Errorf("guests were refused after %v, expected %v", refusalTimes, expected)
	}
}

func TestSplitGuestHospitalDoesNotWaitForThePhase(t *testing.T) {
	const workstationCount, uploadInterval = 16, 100 * time.Millisecond
	for requestInterval, limit := range map[time.Duration]time.Duration{
		0: 2 * time.Second, uploadInterval: 6 * time.Second,
	} {
		cluster := startSubmitPhase(t, workstationCount, useLongPhase)
		startedAt, commitmentCount := cluster.GetTime(), 0
		// Half of the guests ask each gateway, and its link lets one finish after another.
		for index, guest := range cluster.Workstations[:workstationCount] {
			session := cluster.Validators[1+index%2].Node.OpenSession(guest.Key.GetPublicKey())
			cluster.RunAfter(time.Duration(index/2)*requestInterval, func() {
				session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1},
					func(*protocol.Response) {})
			})
			cluster.RunAfter(time.Duration(1+index/2)*uploadInterval+uploadInterval/2, func() {
				_, err := session.GetUpload().ReadFrom(bytes.NewReader(field.AsBytes(guest.Update.GetVector())))
				cluster.RequireNoError(err)
				session.HandleRequest(&protocol.Request{Operation: protocol.FinishUpload, Round: 1},
					func(response *protocol.Response) {
						if response.Commitment != nil {
							commitmentCount++
						}
					})
			})
		}
		cluster.WaitUntil("all commitments", func() bool { return commitmentCount == workstationCount })
		if elapsed := cluster.GetTime().Sub(startedAt); elapsed > limit {
			t.Errorf("with requests %v apart the last commitment came after %v, expected at most %v",
				requestInterval, elapsed, limit)
		}
	}
}

func TestOwnUploadsStartInBoundedNumbersAndSlowOnesBlockNoOther(t *testing.T) {
	const workstationCount, expectedFirstCount = 70, 64
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	members := append(slices.Clone(cluster.Workstations[:workstationCount+2]), cluster.Workstations[2*workstationCount],
		cluster.Workstations[3*workstationCount])
	cluster.CheckIn(members...)
	cluster.Mask(members[0])
	startedCount := 0
	for _, own := range members[:workstationCount] {
		request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
		own.Home.Node.OpenSession(own.Key.GetPublicKey()).HandleRequest(&request, func(response *protocol.Response) {
			if response.Refusal == nil {
				startedCount++
			}
		})
	}
	for _, expected := range []int{expectedFirstCount, workstationCount} {
		cluster.RunFor(800 * time.Millisecond)
		if startedCount != expected {
			t.Fatalf("%d uploads have started, expected %d", startedCount, expected)
		}
	}
}
