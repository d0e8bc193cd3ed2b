package ledger

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// measureCatchUp returns the time in which a validator executes 300 blocks of one payload each.
func measureCatchUp(t *testing.T, withholdingCount int) time.Duration {
	const validatorCount, blockCount = 7, 300
	cluster := startCluster(t, validatorCount, Options{})
	order := cluster.listNextLeaders(validatorCount)
	returning := order[validatorCount-1]
	returning.side = 1
	for range blockCount {
		cluster.requireCommit(order[0], time.Second)
	}
	for _, faulty := range order[1 : 1+withholdingCount] {
		faulty.alterMessage = func(_ *node, message *wire.Message) bool { return message.Kind != KindPayloads }
	}
	cluster.healPartition()
	return cluster.requireExecuted(order[0].submitBody("last"), returning, time.Minute)
}

func TestWithholdingSourcesCostACatchUpOneTimeoutEach(t *testing.T) {
	t.Parallel()
	const withholdingCount = 2
	limit := 2*measureCatchUp(t, 0) + withholdingCount*DefaultViewTimeout/2
	actual := measureCatchUp(t, withholdingCount)
	if actual > limit {
		t.Errorf("the catch-up took %v, expected at most %v", actual, limit)
	}
	t.Logf("the catch-up took %v of %v", actual, limit)
}

func TestLaggingValidatorAnnouncesFewRelayedPayloads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	author := order[2]
	lagging := order[3]
	announcedCount := 0
	lagging.alterMessage = func(_ *node, message *wire.Message) bool {
		if message.Kind == KindInventory {
			announcedCount = len(decodeEnvelope[Inventory](*message).Value.Digests)
		}
		return false
	}
	lagging.side = 1
	for range 2 * pipelineDepth {
		cluster.requireCommit(order[0], time.Second)
	}
	cluster.healPartition()
	var payloads []protocol.Payload
	for index := range mempool.QuotaPayloadCount {
		payloads = append(payloads, author.signPayload(1, fmt.Sprint("relayed-", index)))
	}
	if err := lagging.receiveValue(author, KindPayloads, payloads); err != nil {
		t.Fatal(err)
	}
	cluster.RunFor(time.Second)
	lagging.ledger.WatchPending(payloads[0].Kind)
	cluster.RunFor(3 * time.Second)
	if announcedCount != maxInventoryLength {
		t.Errorf("the inventory has %d digests, expected %d", announcedCount, maxInventoryLength)
	}
}
