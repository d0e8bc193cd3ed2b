package light_test

import (
	"reflect"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// addTorsion gives each checkpoint in response a signature of validator 0 that only ZIP-215 accepts.
func (fixture *fixture) addTorsion(response *protocol.Response) {
	key := fixture.Validators[0].Key
	if response.Checkpoint != "" {
		response.Checkpoint = forgery.AddTorsion(response.Checkpoint, key)
	}
	if response.Proof != nil {
		*response.Proof = forgery.AddTorsionToProof(*response.Proof, key)
	}
	for index, proof := range response.Epochs {
		response.Epochs[index] = forgery.AddTorsionToProof(proof, key)
	}
}

func TestGatewayForwardsNoSignatureWithTorsion(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.own...)
	fixture.falsifyAnswers(fixture.addTorsion)
	fixture.Upload(fixture.own...)
	_, err := auditlog.OpenCheckpointStrict(fixture.Committee, fixture.own[0].Response.Proof.GetCheckpoint())
	if err != nil {
		t.Errorf("receipt: %v", err)
	}

	fixture = newFixture(t)
	fixture.falsifyAnswers(fixture.addTorsion)
	opening := fixture.startMember().member.Call(fixture.own[0].Key, protocol.Request{Operation: protocol.GetOpening})
	_, err = auditlog.OpenCheckpointStrict(fixture.Committee, opening.Proof.GetCheckpoint())
	if err != nil {
		t.Errorf("opening: %v", err)
	}
}

func TestGatewayStoresNoEpochProofWithTorsion(t *testing.T) {
	fixture := newFixture(t)
	fixture.AddHospital()
	fixture.falsifyAnswers(fixture.addTorsion)
	falsify := fixture.Intercept
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		falsify(envelope)
		envelope.IsDropped = envelope.To == memberIndex && envelope.From != 0
	}
	fixture.member.Start()
	fixture.RunFor(10 * time.Second)
	fixture.Intercept = falsify
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
	checkpoint := fixture.member.TrustStore.Epochs[0].GetCheckpoint()
	_, err := auditlog.OpenCheckpointStrict(fixture.Genesis.GetCommittee(), checkpoint)
	fixture.RequireNoError(err)
}

func TestModelListIsForwardedWithoutABody(t *testing.T) {
	fixture := newFixture(t).startMember()
	request := protocol.Request{Operation: protocol.ListModels}
	expected := fixture.member.Call(fixture.own[0].Key, request)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 1 && envelope.Message.Kind == wire.KindQueryAnswer {
			envelope.Message.Body = []byte{0}
		}
	}
	for range fixture.Committee.Keys {
		if actual := fixture.member.Call(fixture.own[0].Key, request); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the response has %d models and %d body bytes, expected %d and 0",
				len(actual.Models), len(actual.Body), len(expected.Models))
		}
	}
}

func TestFaultyAndLaggingValidatorsDoNotProveARollback(t *testing.T) {
	fixture := newFixture(t).startMember()
	key := fixture.own[0].Key
	request := protocol.Request{Operation: protocol.GetCheckpoint}
	stale := fixture.Validators[0].Call(key, request).Checkpoint
	fixture.RunRound(fixture.Workstations...)
	expected, err := auditlog.ParseHead(fixture.Validators[0].Call(key, request).Checkpoint)
	fixture.RequireNoError(err)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From <= 1 && envelope.Message.Kind == wire.KindQueryAnswer {
			answer := nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header)
			answer.Response.Checkpoint = stale
			envelope.Message = wire.NewMessage(wire.KindQueryAnswer, answer).WithBody(envelope.Message.Body)
		}
	}
	request.KnownSize = expected.Size
	for range fixture.Committee.Keys {
		if actual, _ := auditlog.ParseHead(fixture.member.Call(key, request).Checkpoint); actual != expected {
			t.Fatalf("the checkpoint has size %d, expected %d", actual.Size, expected.Size)
		}
	}
}
