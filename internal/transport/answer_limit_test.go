package transport

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/wire"
)

var snapshotRequest = wire.NewMessage(wire.KindSnapshotRequest, "request")

func startSnapshotPeers(t *testing.T) (requester, source *testValidator) {
	types := maps.Clone(testMessageTypes)
	types[wire.KindSnapshotRequest] = wire.MessageType{
		Decode: wire.DecodeAs[any], Limits: testLimits, AnswerKind: wire.KindSnapshot,
	}
	types[wire.KindSnapshot] = wire.MessageType{
		Decode: wire.DecodeAs[any], Limits: testLimits, Body: wire.BodyArtifact, IsSolicited: true,
	}
	requester, source = startTestValidator(t, 1, nil), startTestValidator(t, 2, nil)
	requester.config.MessageTypes = types
	source.config.MessageTypes = types
	connectVictim(requester, source)
	return requester, source
}

// The limit of the lane is that of the largest model.
func TestAnswerIsBoundedByItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestedBytes = 1 << 20
		requester, source := startSnapshotPeers(t)
		requester.Send(source.key, snapshotRequest.WithMaxAnswerBytes(requestedBytes))
		source.receiveMessage(t)
		answer := wire.NewMessage(wire.KindSnapshot, "oversized")
		source.Send(requester.key, answer.WithBody(make([]byte, testMaxBodyBytes/2)))
		answer = wire.NewMessage(wire.KindSnapshot, "valid")
		source.Send(requester.key, answer.WithBody(make([]byte, requestedBytes)))
		requester.requireHeader(t, "valid")
	})
}

func TestAnswerThatIsBuiltDuringItsDeclineIsSentOnlyTheSecondTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requester, source := startSnapshotPeers(t)
		for _, header := range []string{"declined", "declined again", "awaited"} {
			requester.Send(source.key, snapshotRequest)
			source.requireHeader(t, "request")
			if header != "awaited" {
				requester.Send(source.key, wire.NewMessage(wire.KindDecline, wire.KindSnapshot))
			}
			time.Sleep(time.Second)
			source.Send(requester.key, wire.NewMessage(wire.KindSnapshot, header))
			if header == "declined" {
				requester.requireNoMessage(t)
			} else {
				requester.requireHeader(t, header)
			}
		}
	})
}
