package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestValidatorAndLightGatewayRefuseTheSameArguments(t *testing.T) {
	fixture := newFixture(t).startMember()
	for _, request := range []protocol.Request{
		{Operation: protocol.GetArtifact},
		{Operation: protocol.GetEntries, Start: -1, End: 1},
		{Operation: protocol.GetEntries, Start: 1, End: 1},
		{Operation: protocol.GetOpening, IsRoundEnded: true},
		{Operation: protocol.GetRoster},
		{Operation: protocol.GetResult},
		{Operation: protocol.GetReceipt},
		{Operation: protocol.SubmitCheckIn, Round: 1},
	} {
		expected := fixture.Validators[0].Call(fixture.own[0].Key, request).Refusal
		actual := fixture.member.Call(fixture.own[0].Key, request).Refusal
		if expected == nil || actual == nil || expected.Code != protocol.RefusalInvalid || *actual != *expected {
			t.Errorf("operation %d: the validator refuses with %v and the member with %v, expected equal refusals "+
				"as invalid", request.Operation, expected, actual)
		}
	}
}

func TestEarlierModelCountsTowardTheMemoryLimitAtALightGateway(t *testing.T) {
	fixture := newFixture(t).startMember()
	earlierModel := fixture.member.Core.Inspect().Models[0].Digest
	fixture.RunRound(fixture.Workstations...)
	fixture.WaitUntil("round 2", func() bool { return fixture.member.Core.GetStatus().Round == 2 })
	var reserved protocol.ResponseSize
	session := nodetest.OpenSession(fixture.member.Core, fixture.own[0].Key.GetPublicKey())
	session.ReserveMemory = func(size protocol.ResponseSize, _ func()) { reserved = size }
	session.HandleRequest(&protocol.Request{Operation: protocol.GetArtifact, Digest: &earlierModel},
		func(response *protocol.Response) {
			t.Errorf("a response with refusal %v precedes the reservation of its memory", response.Refusal)
		})
	fixture.RunFor(5 * time.Second)
	if expected := fixture.member.Access.Context.MaxArtifactBytes; !reserved.IsBulk || reserved.Bytes != expected {
		t.Errorf("the reservation is %+v, expected %d bulk bytes", reserved, expected)
	}
}
