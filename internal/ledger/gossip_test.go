package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// countOfferRequests returns how often a validator requests a payload that announcerCount of its peers announce for a
// minute, and that never arrives.
func countOfferRequests(t *testing.T, announcerCount int) (requestCount int) {
	const announcementInterval = 100 * time.Millisecond
	cluster := startCluster(t, 7, Options{})
	receiver := cluster.nodes[6]
	receiver.alterMessage = func(_ *node, message *wire.Message) bool {
		if message.Kind == KindPayloadRequest {
			requestCount++
		}
		return true
	}
	epoch := receiver.ledger.instance.committee.Epoch
	for range time.Minute / announcementInterval {
		for _, announcer := range cluster.nodes[:announcerCount] {
			message := consensus.NewMessage(KindInventory, epoch, Inventory{Digests: []wire.Digest{{1}}})
			err := receiver.ledger.HandleMessage(announcer.key.GetPublicKey(), message)
			if err != nil {
				t.Fatal(err)
			}
		}
		cluster.RunFor(announcementInterval)
	}
	return requestCount
}

func TestOfferRequestsBackOffOnlyAfterAnHonestValidatorWasAsked(t *testing.T) {
	const faultyCount, minCount, maxCount = 2, 10, 30
	if count := countOfferRequests(t, faultyCount+1); count < minCount || count > maxCount {
		t.Errorf("%d requests went to f+1 validators, expected %d to %d", count, minCount, maxCount)
	}
	if count := countOfferRequests(t, faultyCount); count < 4*maxCount {
		t.Errorf("%d requests went to f validators, expected at least %d", count, 4*maxCount)
	}
}
