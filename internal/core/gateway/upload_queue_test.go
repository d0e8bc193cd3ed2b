package gateway_test

import (
	"bytes"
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

func TestGatewayTakesOnlyTheRemoteUploadsThatItsLinkCanFinish(t *testing.T) {
	// An update takes 1 s, and a remote hospital gets half of the 11 s from the deadline to the last seal.
	const workstationCount, expectedRefusalCount = 8, 2
	cluster := startSubmitPhase(t, workstationCount)
	gateway := cluster.Validators[2]
	gateway.LinkRates.Receive = field.ElementSize * nodetest.ParameterCount
	refusalCounts := make([]int, len(cluster.Validators))
	for _, workstation := range cluster.Workstations {
		request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
		session := gateway.Node.OpenSession(workstation.Key.GetPublicKey())
		session.HandleRequest(&request, func(reply *protocol.Response) {
			if reply.Refusal != nil {
				refusalCounts[workstation.Home.Index]++
			}
		})
	}
	// The own hospital is never refused, and no remote hospital for the uploads of another.
	expected := []int{expectedRefusalCount, expectedRefusalCount, 0, expectedRefusalCount}
	if !slices.Equal(refusalCounts, expected) {
		t.Errorf("the hospitals have %v refusals, expected %v", refusalCounts, expected)
	}
}

func TestSplitRemoteHospitalDoesNotWaitForThePhase(t *testing.T) {
	const workstationCount, uploadInterval = 16, 100 * time.Millisecond
	for requestInterval, limit := range map[time.Duration]time.Duration{
		0: 2 * time.Second, uploadInterval: 6 * time.Second,
	} {
		cluster := startSubmitPhase(t, workstationCount, useLongPhase)
		startedAt, commitmentCount := cluster.GetTime(), 0
		// Half of the remote workstations ask each gateway, and its link lets one finish after another.
		for index, remote := range cluster.Workstations[:workstationCount] {
			session := cluster.Validators[1+index%2].Node.OpenSession(remote.Key.GetPublicKey())
			cluster.RunAfter(time.Duration(index/2)*requestInterval, func() {
				session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1},
					func(*protocol.Response) {})
			})
			cluster.RunAfter(time.Duration(1+index/2)*uploadInterval+uploadInterval/2, func() {
				_, err := session.GetUpload().ReadFrom(bytes.NewReader(field.AsBytes(remote.Update.GetVector())))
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
