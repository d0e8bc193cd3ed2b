package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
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
		knownissue.ExpectFailure(t, "a long catch-up repeats the model's download", func() error {
			if refusal := (*held).Refusal; refusal != nil {
				return refusal
			}
			return nil
		})
	})
}
