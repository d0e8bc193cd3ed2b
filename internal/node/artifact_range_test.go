package node_test

import (
	"bytes"
	"testing"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestRangesOfAnArtifactEqualItsContent(t *testing.T) {
	const parameterCount = 150_000
	cluster := nodetest.NewClusterOfSize(t, 4, 1, parameterCount)
	result := cluster.RunRound(cluster.Workstations...)
	call := func(request protocol.Request) *protocol.Response {
		request.Operation = protocol.GetArtifact
		request.Digest = &result.AggregateDigest
		return cluster.Validators[0].Call(cluster.Workstations[1].Key, request)
	}
	expected := call(protocol.Request{}).Body
	for _, request := range []protocol.Request{
		{End: 8}, {Start: 4, End: 4 * parameterCount}, {End: 400_000, IsPacked: true},
		{Start: 300_000, End: 4 * parameterCount, IsPacked: true},
	} {
		actual := make([]byte, request.End-request.Start, max(request.End, 16))
		err := artifact.DecodePiece(actual, call(request).Body, request.IsPacked)
		if err != nil || !bytes.Equal(actual, expected[request.Start:request.End]) {
			t.Errorf("the range from %d to %d differs from the aggregate, with error %v",
				request.Start, request.End, err)
		}
	}
	for _, request := range []protocol.Request{
		{Start: -4, End: 4}, {Start: 1, End: 8}, {Start: 8, End: 4}, {Start: 8, End: 8}, {End: 4*parameterCount + 4},
		{Start: 4, End: 4*parameterCount + 4}, {End: 1 << 40}, {Start: 1 << 40, End: 1<<40 + 4},
	} {
		if refusal := call(request).Refusal; refusal == nil || refusal.Code != protocol.RefusalInvalid {
			t.Errorf("the range from %d to %d gets refusal %v, expected it to be invalid",
				request.Start, request.End, refusal)
		}
	}
}
