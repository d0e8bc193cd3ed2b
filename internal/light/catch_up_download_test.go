package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// catchUpTest restarts one gateway behind a partition, so that it cannot catch up.
type catchUpTest struct {
	*fixture
	gateway  *nodetest.Validator
	ownIndex int
}

func (test catchUpTest) restartBehindPartition() {
	index := test.gateway.Index
	test.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == index || envelope.To == index
	}
	test.gateway.Stop()
	test.RunFor(time.Second)
	test.gateway.Start()
}

// passOnlyHeartbeats connects the gateway without letting it catch up. With no validator at all, a workstation leaves
// for the lack of progress.
func (test catchUpTest) passOnlyHeartbeats() {
	test.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == test.gateway.Index && envelope.Message.Kind != wire.KindPeerStatus
	}
	test.RunFor(2 * peers.IdleInterval)
}

// requestModel returns the location of the response, which is nil while the request waits.
func (test catchUpTest) requestModel(workstationIndex int) **protocol.Response {
	response := new(*protocol.Response)
	session := nodetest.OpenSession(test.gateway.Core, test.Workstations[workstationIndex].Key.GetPublicKey())
	session.HandleRequest(&protocol.Request{Operation: protocol.GetArtifact, Digest: &test.Genesis.Model},
		func(received *protocol.Response) { *response = received })
	return response
}

func runAtBothKindsOfGateway(t *testing.T, run func(*testing.T, catchUpTest)) {
	for _, index := range []int{1, memberIndex} {
		t.Run(fmt.Sprint("gateway=", index), func(t *testing.T) {
			fixture := newFixture(t).startMember()
			test := catchUpTest{fixture: fixture, gateway: fixture.Validators[index], ownIndex: index * hospitalSize}
			test.restartBehindPartition()
			run(t, test)
		})
	}
}

func TestGatewayThatCatchesUpHoldsOnlyItsOwnDownloads(t *testing.T) {
	runAtBothKindsOfGateway(t, func(t *testing.T, test catchUpTest) {
		own, remote := test.requestModel(test.ownIndex), test.requestModel(0)
		test.RunFor(10 * time.Second)
		if *own != nil || *remote == nil || (*remote).Refusal == nil {
			t.Fatalf("the own workstation has the response %+v and the remote one %+v, expected none and a refusal",
				*own, *remote)
		}
		test.Intercept = nil
		test.WaitUntil("the model", func() bool { return *own != nil })
		if wire.HashBytes((*own).Body) != test.Genesis.Model {
			t.Errorf("the response has the refusal %v, expected the model", (*own).Refusal)
		}
	})
}

func TestGatewayThatCannotCatchUpStopsHoldingDownloads(t *testing.T) {
	runAtBothKindsOfGateway(t, func(t *testing.T, test catchUpTest) {
		test.passOnlyHeartbeats()
		held := test.requestModel(test.ownIndex)
		test.RunFor(31 * time.Second)
		later := test.requestModel(test.ownIndex)
		for _, response := range []*protocol.Response{*held, *later} {
			if response == nil || response.Refusal == nil || response.Refusal.Code != protocol.RefusalUnavailable {
				t.Errorf("the response is %+v after 31s, expected a refusal as unavailable", response)
			}
		}
	})
}

// A refusal makes each workstation of the hospital download the model from another hospital.
func TestGatewayThatCatchesUpLateServesItsOwnDownloads(t *testing.T) {
	runAtBothKindsOfGateway(t, func(t *testing.T, test catchUpTest) {
		held := test.requestModel(test.ownIndex)
		test.RunFor(40 * time.Second)
		test.Intercept = nil
		test.WaitUntil("the gateway's readiness", func() bool { return test.gateway.Core.IsReady() && *held != nil })
		if refusal := (*held).Refusal; refusal != nil {
			t.Errorf("the response has the refusal %v, expected the model", refusal)
		}
	})
}

// The workstation's own download of an aggregate would take 9 s on its link of 1 Mbit/s.
func TestDownloadIsHeldForAsLongAsItWouldTakeElsewhere(t *testing.T) {
	cluster := nodetest.NewClusterOfSize(t, validatorCount, 1, 1_000_000)
	cluster.Genesis.Membership.Hospitals[1].LinkMbitPerSecond = 1
	cluster.RestartWithGenesisVersion(cluster.Genesis.Version)
	test := catchUpTest{fixture: &fixture{Cluster: cluster}, gateway: cluster.Validators[1]}
	test.restartBehindPartition()
	test.passOnlyHeartbeats()
	held := test.requestModel(1)
	if test.RunFor(38 * time.Second); *held != nil {
		t.Fatalf("the response is %+v after 38s, expected none", *held)
	}
	if test.RunFor(2 * time.Second); *held == nil || (*held).Refusal == nil {
		t.Errorf("the response is %+v after 40s, expected a refusal", *held)
	}
}
