package light_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// falsifyAnswers applies falsify to each answer of the member's first source.
func (fixture *fixture) falsifyAnswers(falsify func(*protocol.Response)) {
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if message := envelope.Message; envelope.From == 0 && message.Kind == wire.KindQueryAnswer {
			answer := nodetest.Decode[protocol.QueryAnswer](message.Header)
			falsify(&answer.Response)
			envelope.Message = wire.NewMessage(message.Kind, answer).WithBody(message.Body)
		}
	}
}

func TestGatewayPassesOnOnlyCertifiedEntries(t *testing.T) {
	for name, falsify := range map[string]func(entries [][]byte) [][]byte{
		"first entry": func(entries [][]byte) [][]byte { return append([][]byte{entries[1]}, entries[1:]...) },
		"last entry":  func(entries [][]byte) [][]byte { return append(entries[:len(entries)-1], entries[0]) },
		"extra entry": func(entries [][]byte) [][]byte { return append(entries, entries[0]) },
		"short page":  func(entries [][]byte) [][]byte { return entries[:1] },
	} {
		fixture := newFixture(t).startMember()
		fixture.RunRound(fixture.Workstations...)
		fixture.falsifyAnswers(func(response *protocol.Response) {
			if len(response.Entries) > 0 {
				response.Entries = falsify(response.Entries)
			}
		})
		request := protocol.Request{Operation: protocol.GetEntries, Start: 3, End: 9}
		expected := fixture.Validators[1].Call(fixture.own[0].Key, request).Entries
		if actual := fixture.member.Call(fixture.own[0].Key, request).Entries; !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the gateway returns %d entries that differ from the log", name, len(actual))
		}
	}
}

func TestCheckpointIsPassedOnWithoutUnverifiedFields(t *testing.T) {
	fixture := newFixture(t).startMember()
	request := protocol.Request{Operation: protocol.GetCheckpoint}
	expected := fixture.Validators[0].Call(fixture.own[0].Key, request)
	fixture.falsifyAnswers(func(response *protocol.Response) {
		response.Checkpoint += "— witness " + strings.Repeat("A", 1<<10) + "\n"
		response.Entries = [][]byte{[]byte("forged")}
	})
	if actual := fixture.member.Call(fixture.own[0].Key, request); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the response has %d bytes, expected %d", len(wire.Encode(actual)), len(wire.Encode(expected)))
	}
}

// A source that fills the downlink also delays the answer of the next one, so it is never overtaken.
func TestValidatorThatAnswersSlowlyIsNotAskedFirstAgain(t *testing.T) {
	fixture := newFixture(t).startMember()
	request := protocol.Request{Operation: protocol.GetCheckpoint}
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindQueryAnswer {
			envelope.Delay = 3 * transfer.StallTimeout
		}
	}
	fixture.member.Call(fixture.own[0].Key, request)
	fixture.RunFor(5 * time.Second)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == 0 && envelope.Message.Kind == wire.KindQuery {
			t.Error("the slow validator gets another query")
		}
	}
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.own...)
}

func TestProofsBeyondTheQuotaAreBuiltAsBulkResponses(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	for count, expected := range map[int64]bool{hospitalSize: false, hospitalSize + 1: true} {
		session := fixture.Validators[0].Node.OpenSession(fixture.member.Key.GetPublicKey())
		isBulk := false
		session.ReserveMemory = func(size protocol.ResponseSize, _ func()) { isBulk = size.IsBulk }
		session.HandleRequest(&protocol.Request{Operation: protocol.GetProofs, End: count}, nil)
		if isBulk != expected {
			t.Errorf("IsBulk is %t for %d proofs, expected %t", isBulk, count, expected)
		}
	}
}

func TestFalseClaimOfALaterEpochIsPolledOnceAMinute(t *testing.T) {
	fixture := newFixture(t).startMember()
	pollCount := 0
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		switch message := envelope.Message; {
		case message.Kind == wire.KindPeerStatus && envelope.From == 3 && envelope.To == memberIndex:
			status := nodetest.Decode[peers.Status](message.Header)
			status.Epoch++
			envelope.Message = wire.NewMessage(message.Kind, status)
		case message.Kind == wire.KindQuery && envelope.To == 3:
			pollCount++
		}
	}
	fixture.RunFor(90 * time.Second)
	if pollCount != 2 {
		t.Errorf("the claimant gets %d polls, expected 2", pollCount)
	}
}
