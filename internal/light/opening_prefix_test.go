package light_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestFaultySourceCannotWithholdThePrefixOfAnOpening(t *testing.T) {
	for name, falsify := range map[string]func(*protocol.Response){
		"omitted":    func(response *protocol.Response) { response.Prefixes = nil },
		"incomplete": func(response *protocol.Response) { response.Prefixes = response.Prefixes[1:] },
		"truncated":  func(response *protocol.Response) { response.Prefixes = response.Prefixes[:1] },
		"last root":  func(response *protocol.Response) { response.Prefixes[1].Root[0]++ },
		"wrong root": func(response *protocol.Response) { response.Prefixes[0].Root[0]++ },
		"wrong size": func(response *protocol.Response) { response.Prefixes[0].Size++ },
	} {
		fixture := newFixture(t).startMember()
		key := fixture.own[0].Key
		checkpoint := fixture.member.Call(key, protocol.Request{Operation: protocol.GetCheckpoint}).Checkpoint
		pinned, err := auditlog.ParseHead(checkpoint)
		fixture.RequireNoError(err)
		fixture.RunRound(fixture.Workstations...)
		fixture.falsifyAnswers(func(response *protocol.Response) {
			if response.Prefixes != nil {
				falsify(response)
			}
		})
		request := protocol.Request{Operation: protocol.GetOpening, Round: 2}
		request.KnownSizes = []int64{pinned.Size, pinned.Size + 1}
		response := fixture.member.Call(key, request)
		head, err := auditlog.ParseHead(response.Proof.GetCheckpoint())
		fixture.RequireNoError(err)
		if isExtension, err := auditlog.IsExtension(head, pinned, response.FindPrefix(pinned.Size)); !isExtension {
			t.Errorf("%s: the opening does not extend the pinned checkpoint: %v", name, err)
		}
		later := auditlog.Head{Size: request.KnownSizes[1]}
		if _, err := auditlog.IsExtension(head, later, response.FindPrefix(later.Size)); err != nil {
			t.Errorf("%s: the opening proves no root at size %d: %v", name, later.Size, err)
		}
	}
}

// An honest validator omits a prefix that lies in a gap of its log.
func TestOpeningIsServedIfNoValidatorHasThePrefix(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if message := envelope.Message; message.Kind == wire.KindQueryAnswer {
			answer := nodetest.Decode[protocol.QueryAnswer](message.Header)
			answer.Response.Prefixes = nil
			envelope.Message = wire.NewMessage(message.Kind, answer).WithBody(message.Body)
		}
	}
	for _, knownSize := range []int64{-1, 1, 1 << 40} {
		request := protocol.Request{Operation: protocol.GetOpening, Round: 2, KnownSizes: []int64{knownSize}}
		if response := fixture.member.Call(fixture.own[0].Key, request); response.Opening == nil {
			t.Errorf("size %d gets refusal %v, expected the opening", knownSize, response.Refusal)
		}
	}
}
