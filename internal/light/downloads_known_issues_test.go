package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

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
