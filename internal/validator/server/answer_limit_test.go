package server

import (
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
)

func TestRequestLimitFollowsTheDegreeOnAnOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const neighborCount = 2360
		fixture := startFixture(t, nil)
		fixture.call(t, protocol.GetStatus)
		large := &answer.Answer{Commitments: make([]byte, neighborCount*answer.CommitmentLength)}
		request := protocol.Request{Operation: protocol.SubmitAnswer, Answer: large}
		fixture.neighborCount.Store(neighborCount)
		fixture.sendFrame(t, request, 0)
		receiveValue(t, fixture.pending)(&protocol.Response{})
		fixture.neighborCount.Store(0)
		// The server may close the connection before the request is written.
		_, _ = fixture.client.Call(t.Context(), &request)
		receiveValue(t, fixture.closed)
	})
}
