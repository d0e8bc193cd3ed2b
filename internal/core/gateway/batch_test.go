package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// startDelayedUpload answers the draft with each index after getDelay, or never if that is negative.
func startDelayedUpload(cluster *nodetest.Cluster, member *nodetest.Workstation, getDelay func(int) time.Duration) {
	draftCount := 0
	var answer func(nodetest.Session, *protocol.Response)
	answer = func(session nodetest.Session, response *protocol.Response) {
		if response.Commitment == nil {
			member.Response = response
			return
		}
		request, err := member.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		delay := getDelay(draftCount)
		draftCount++
		if delay >= 0 {
			cluster.RunAfter(delay, func() {
				session.HandleRequest(&request, func(next *protocol.Response) { answer(session, next) })
			})
		}
	}
	member.Response = nil
	member.SendUpdate(member.Home, answer)
}

// Faulty member i is silent in draft i. In earlier drafts it signs one interval after faulty member i−1.
func TestStaggeredCountersignaturesCostNoCredit(t *testing.T) {
	for _, test := range []struct {
		faultyCount           int
		interval, honestDelay time.Duration
	}{
		{3, 2900 * time.Millisecond, 0}, {3, time.Second, 0}, {3, 0, 400 * time.Millisecond},
		{16, 0, 200 * time.Millisecond}, {16, 200 * time.Millisecond, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			cluster := startSubmitPhase(t, test.faultyCount+1)
			deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
			honest := cluster.Workstations[test.faultyCount:]
			cluster.Upload(honest[1:]...)
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - 4*nodetest.Latency)
			for index, member := range cluster.Workstations[:test.faultyCount] {
				startDelayedUpload(cluster, member, func(draftIndex int) time.Duration {
					if draftIndex >= index {
						return -1
					}
					return time.Duration(index-draftIndex) * test.interval
				})
			}
			startDelayedUpload(cluster, honest[0], func(int) time.Duration { return test.honestDelay })
			cluster.RequireSuccess(honest[0])
		})
	}
}

func TestMemberThatFailedDoesNotDelayTheOthersAgain(t *testing.T) {
	cluster := startSubmitPhase(t, 2, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(time.Minute)
	})
	silent := cluster.Workstations[0]
	startDelayedUpload(cluster, silent, func(int) time.Duration { return -1 })
	cluster.RunFor(5 * time.Second)
	startDelayedUpload(cluster, silent, func(int) time.Duration { return -1 })
	start := cluster.GetTime()
	cluster.Upload(cluster.Workstations[1])
	if elapsed := cluster.GetTime().Sub(start); elapsed > time.Second/2 {
		t.Fatalf("the receipt took %v of virtual time, expected at most 500ms", elapsed)
	}
	// In a batch of its own, it has the whole timeout.
	startDelayedUpload(cluster, silent, func(int) time.Duration { return 2 * time.Second })
	cluster.RequireSuccess(silent)
}

func TestOverloadedMembersAreNotDroppedTogether(t *testing.T) {
	cluster := startHospital(t)
	members := cluster.Workstations[:hospitalSize]
	for _, member := range members {
		startDelayedUpload(cluster, member, func(int) time.Duration { return 20 * time.Second })
	}
	cluster.RequireSuccess(members...)
	requireBatchSizes(t, cluster, hospitalSize)
}

func TestSilentMajorityCostsTheOthersNoCredit(t *testing.T) {
	cluster := startHospital(t)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	for _, member := range cluster.Workstations[1:hospitalSize] {
		startDelayedUpload(cluster, member, func(int) time.Duration { return -1 })
	}
	cluster.RunFor(5 * time.Second)
	cluster.Upload(cluster.Workstations[0])
	if delay := cluster.GetTime().Sub(deadline); delay > 0 {
		t.Errorf("the receipt came %v after the deadline, expected it before", delay)
	}
}
