package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/wire"
)

func newFalseInventory() *Inventory {
	inventory := &Inventory{OwnCount: maxListLength}
	for index := range maxListLength {
		inventory.Digests = append(inventory.Digests, wire.HashBytes(wire.Encode(index)))
	}
	return inventory
}

func TestOffersOfOnePeerAreBounded(t *testing.T) {
	const validatorCount = 4
	instance := startCluster(t, validatorCount, Options{}).nodes[0].ledger.instance
	for sender, expected := range map[int]int{1: 2 * mempool.QuotaPayloadCount, validatorCount: 8} {
		if err := instance.handleInventory(sender, newFalseInventory()); err != nil {
			t.Fatal(err)
		}
		if actual := len(instance.gossip.offers[sender]); actual != expected {
			t.Errorf("sender %d has %d offers, expected %d", sender, actual, expected)
		}
	}
}

// slowSendHost advances its clock by sendDuration for each message.
type slowSendHost struct {
	host.Host
	now time.Time
}

const sendDuration = 100 * time.Millisecond

func (slow *slowSendHost) Now() time.Time { return slow.now }

func (slow *slowSendHost) Send(identity.PublicKey, wire.Message) {
	slow.now = slow.now.Add(sendDuration)
}

func TestSlowPassOverOffersLeavesTheEventLoopFree(t *testing.T) {
	instance := startCluster(t, 4, Options{}).nodes[0].ledger.instance
	slow := &slowSendHost{Host: instance.host, now: instance.host.Now().Add(time.Minute)}
	instance.host = slow
	if err := instance.handleInventory(1, newFalseInventory()); err != nil {
		t.Fatal(err)
	}
	instance.fetchOffers()
	firstPassAt := instance.gossip.fetchedAt
	for _, step := range []struct {
		elapsed    time.Duration
		isExpected bool
	}{{9 * sendDuration, false}, {10 * sendDuration, true}} {
		slow.now = firstPassAt.Add(step.elapsed)
		instance.fetchOffers()
		if hasRun := instance.gossip.fetchedAt.After(firstPassAt); hasRun != step.isExpected {
			t.Errorf("hasRun=%t for a second pass after %v, expected %t", hasRun, step.elapsed, step.isExpected)
		}
	}
}
