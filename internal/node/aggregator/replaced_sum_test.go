package aggregator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The early sums between honest validators are lost, so each candidate includes the liar's wrong one. The liar
// withdraws it with a sum of more batches, and sends the right one after the close.
func TestCandidateIsDiscardedWithASumThatItsSenderReplaces(t *testing.T) {
	const liar, validatorCount = 3, 4
	cluster := startSubmitPhase(t, validatorCount, 2)
	credited := cluster.Workstations[1:]
	var rightSum *wire.Message
	isLossy, isClosed := true, false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		isSum := envelope.Message.Kind == wire.KindShardSum
		if isSum && envelope.From == liar {
			rightSum = new(envelope.Message)
		}
		isClosed = isClosed || len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0
		envelope.IsDropped = isSum && isLossy && envelope.From != envelope.To
	}
	broadcastSum := func(extraBatchCount int, body []byte) {
		reference := nodetest.Decode[protocol.ShardSumReference](rightSum.Header)
		reference.BatchCount += extraBatchCount
		for index := range liar {
			cluster.Inject(liar, index, wire.NewMessage(wire.KindShardSum, reference).WithBody(body))
		}
		cluster.RunFor(100 * time.Millisecond)
	}
	cluster.Upload(credited...)
	cluster.WaitUntil("an early sum", func() bool { return rightSum != nil })
	broadcastSum(0, make([]byte, len(rightSum.Body)))
	broadcastSum(1, rightSum.Body)
	cluster.WaitUntil("the close", func() bool { return isClosed })
	cluster.RunFor(100 * time.Millisecond)
	broadcastSum(0, rightSum.Body)
	isLossy = false
	cluster.RequirePublished(credited...)
}
