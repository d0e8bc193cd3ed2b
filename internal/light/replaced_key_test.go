package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestGatewayRelaysTheReceiptOfAReplacedKeyButNotOfAnotherName(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	request := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	expected := fixture.member.Call(fixture.own[0].Key, request).Proof
	otherReceipt := fixture.member.Call(fixture.own[1].Key, request).Proof
	entry, err := auditlog.ParseEntry[auditlog.Contribution]([]byte(expected.Entry), auditlog.TypeContribution)
	fixture.RequireNoError(err)
	key := identity.NewKeyFromSeed([32]byte{1})
	fixture.member.BroadcastPayload(2, protocol.PayloadGovernance, governance.Submission{Action: governance.Action{
		Enroll: []governance.Enrollment{{Name: entry.Workstation, Key: key.GetPublicKey(), MaxSampleCount: 1}},
	}})
	fixture.WaitUntil("round 3", func() bool { return fixture.member.Core.GetStatus().Round == 3 })
	isFalsified := false
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if isFalsified || envelope.Message.Kind != wire.KindQueryAnswer {
			return
		}
		answer := nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header)
		if proof := answer.Response.Proof; proof != nil && proof.Entry == expected.Entry {
			answer.Response.Proof, isFalsified = otherReceipt, true
			envelope.Message = wire.NewMessage(wire.KindQueryAnswer, answer)
		}
	}
	actual := fixture.member.Call(key, request).Proof
	if actual == nil || actual.Entry != expected.Entry || !isFalsified {
		t.Errorf("the proof is %v (falsified: %t), expected that of %s", actual, isFalsified, expected.Entry)
	}
}

// swapNames credits two keys in round 1, swaps their names for round 2, and returns their entries.
func (fixture *fixture) swapNames() []string {
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	fixture.Upload(fixture.own...)
	request := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	var expectedEntries []string
	var action governance.Action
	for index, workstation := range fixture.own[:2] {
		line := fixture.member.Call(workstation.Key, request).Proof.Entry
		entry, err := auditlog.ParseEntry[auditlog.Contribution]([]byte(line), auditlog.TypeContribution)
		fixture.RequireNoError(err)
		expectedEntries = append(expectedEntries, line)
		action.Enroll = append(action.Enroll, governance.Enrollment{
			Name: entry.Workstation, Key: fixture.own[1-index].Key.GetPublicKey(), MaxSampleCount: 1,
		})
	}
	fixture.member.BroadcastPayload(1, protocol.PayloadGovernance, governance.Submission{Action: action})
	fixture.RunFor(time.Second)
	fixture.Upload(fixture.others...)
	fixture.WaitUntil("round 2", func() bool { return fixture.member.Core.GetStatus().Round == 2 })
	return expectedEntries
}

func TestFaultyValidatorCannotGiveARenamedKeyTheReceiptOfItsNewName(t *testing.T) {
	fixture := newFixture(t).startMember()
	expected := fixture.swapNames()[0]
	request := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	otherReceipt := fixture.member.Call(fixture.own[1].Key, request).Proof
	isFalsified := false
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if isFalsified || envelope.Message.Kind != wire.KindQueryAnswer {
			return
		}
		answer := nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header)
		if proof := answer.Response.Proof; proof != nil && proof.Entry == expected {
			answer.Response.Proof, isFalsified = otherReceipt, true
			envelope.Message = wire.NewMessage(wire.KindQueryAnswer, answer)
		}
	}
	if actual := fixture.member.Call(fixture.own[0].Key, request).Proof.Entry; actual != expected || !isFalsified {
		t.Errorf("the receipt is %s (falsified: %t), expected %s", actual, isFalsified, expected)
	}
}

func TestKeysThatSwapNamesKeepTheirReceiptsOfThePreviousRound(t *testing.T) {
	fixture := newFixture(t).startMember()
	expectedEntries := fixture.swapNames()
	request := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	for index, expected := range expectedEntries {
		if actual := fixture.member.Call(fixture.own[index].Key, request).Proof.Entry; actual != expected {
			t.Errorf("key %d gets the receipt %s, expected %s", index, actual, expected)
		}
	}
}

func TestEnrolledKeyThatTakesOverANameGetsItsEarlierReceipt(t *testing.T) {
	fixture := newFixture(t).startMember()
	predecessor, successor := fixture.own[0], fixture.own[1]
	fixture.RunRound(append([]*nodetest.Workstation{predecessor}, fixture.others...)...)
	request := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	if fixture.member.Call(successor.Key, request).Refusal == nil {
		t.Fatal("the key gets a receipt under its first name, expected a refusal")
	}
	expected := fixture.member.Call(predecessor.Key, request).Proof.Entry
	entry, err := auditlog.ParseEntry[auditlog.Contribution]([]byte(expected), auditlog.TypeContribution)
	fixture.RequireNoError(err)
	opening := fixture.member.Call(successor.Key, protocol.Request{Operation: protocol.GetOpening})
	fixture.member.BroadcastPayload(2, protocol.PayloadGovernance, governance.Submission{Action: governance.Action{
		Enroll: []governance.Enrollment{
			{Name: entry.Workstation, Key: successor.Key.GetPublicKey(), MaxSampleCount: 1},
			{Name: opening.Enrollment.Name, Key: predecessor.Key.GetPublicKey(), MaxSampleCount: 1},
		},
	}})
	fixture.WaitUntil("round 3", func() bool { return fixture.member.Core.GetStatus().Round == 3 })
	for index, workstation := range fixture.own[:2] {
		if actual := fixture.member.Call(workstation.Key, request).Proof.Entry; actual != expected {
			t.Errorf("key %d gets the entry %s, expected %s", index, actual, expected)
		}
	}
}
