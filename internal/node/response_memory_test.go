package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLargeResponseIsBuiltOnlyOnceItsMemoryIsReserved(t *testing.T) {
	cluster := runRoundWithAttack(t, func(*nodetest.Cluster) {})
	result := cluster.WaitForResult(cluster.Workstations[0])
	const own, remote = 0, 1
	for _, test := range []struct {
		workstation int
		request     protocol.Request
		isBulk      bool
	}{
		{own, protocol.Request{Operation: protocol.GetOpening}, false},
		{own, protocol.Request{Operation: protocol.GetEntries, End: 100}, true},
		{own, protocol.Request{Operation: protocol.GetReceipt, Round: 1}, false},
		{own, protocol.Request{Operation: protocol.GetArtifact, Digest: &result.AggregateDigest}, true},
		{remote, protocol.Request{Operation: protocol.GetArtifact, Digest: &result.ModelDigest}, true},
	} {
		session := cluster.Validators[0].Node.OpenSession(cluster.Workstations[test.workstation].Key.GetPublicKey())
		var size protocol.ResponseSize
		var build func()
		session.ReserveMemory = func(requested protocol.ResponseSize, onReserved func()) {
			size = requested
			build = onReserved
		}
		var response *protocol.Response
		session.HandleRequest(&test.request, func(received *protocol.Response) { response = received })
		cluster.RunFor(time.Second)
		if response != nil || size.Bytes == 0 || size.IsBulk != test.isBulk {
			t.Fatalf("operation %d reserves %+v and is answered: %t, expected IsBulk=%t and no answer yet",
				test.request.Operation, size, response != nil, test.isBulk)
		}
		if expectsScan := test.request.Operation == protocol.GetReceipt; (size.ScanBytes > 0) != expectsScan {
			t.Errorf("operation %d reserves %+v, expectsScan=%t", test.request.Operation, size, expectsScan)
		}
		build()
		cluster.WaitUntil("the response", func() bool { return response != nil && response.Refusal == nil })
	}
}
