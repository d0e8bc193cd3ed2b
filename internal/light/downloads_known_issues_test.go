package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// checkCatchUpWithRetention restarts the member after an outage on a link that carries an aggregate in each round of
// about 4 s. The model and the optimizer's state take 6 rounds.
func checkCatchUpWithRetention(t *testing.T, retainedRounds int) error {
	fixture := newDownloadFixture(t, selectFedAdam, select15Bits, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(4 * time.Second)
		settings.RetainedRounds = retainedRounds
	})
	fixture.member.Stop()
	active := fixture.others[1:]
	for range protocol.MaxModelStepCount + 1 {
		fixture.RunRound(active...)
	}
	const modelBytes = 4 * downloadParameterCount
	downlink := fixture.LimitDownlink(wire.KindArtifact, modelBytes/8, fixture.member)
	fixture.member.Start()
	if err := fixture.runUntilServed(fixture.member, fixture.own[0], active, 16); err != nil {
		return fmt.Errorf("%w, and has downloaded %d bytes for a model of %d", err, downlink.TotalBytes, modelBytes)
	}
	return nil
}

func TestDownloadThatOutlastsTheRetainedRoundsFinishes(t *testing.T) {
	t.Parallel()
	if err := checkCatchUpWithRetention(t, 16); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "validators delete the averaged tensors that a gateway is downloading", func() error {
		return checkCatchUpWithRetention(t, 2)
	})
}

// A refusal makes the workstation download the model from another hospital, over the link that its gateway needs.
func TestWipedGatewayHoldsTheDownloadOfAKeyEnrolledAfterGenesis(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	test := catchUpTest{fixture: fixture, gateway: fixture.Validators[1], ownIndex: hospitalSize}
	replaced := &test.Workstations[test.ownIndex].Key
	*replaced = identity.NewKeyFromSeed([32]byte{0xee})
	test.gateway.SubmitAction(&governance.Action{Enroll: []governance.Enrollment{
		{Name: "workstation-3", Key: (*replaced).GetPublicKey(), MaxSampleCount: nodetest.SampleCount},
	}})
	test.WaitUntil("the enrollment", func() bool { return test.gateway.Access.IsClient((*replaced).GetPublicKey()) })
	test.gateway.Stop()
	test.gateway.Disk = memorystore.New()
	test.restartBehindPartition()
	later, founding := test.requestModel(test.ownIndex), test.requestModel(test.ownIndex+1)
	if test.RunFor(time.Second); *founding != nil {
		t.Fatalf("a key of the genesis file has the response %+v, expected none", *founding)
	}
	knownissue.ExpectFailure(t, "a wiped gateway knows only the keys of the genesis file", func() error {
		if *later != nil {
			return fmt.Errorf("the response has the refusal %w, expected no response", (*later).Refusal)
		}
		return nil
	})
}
