package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Validators 0 and 1 are faulty and answer no request. The first announces new digests, and the second
// repeats the announcement of the honest validator 2. The answers of that one are lost.
func TestFaultyAnnouncersCannotTakeEveryRetryOfAnOffer(t *testing.T) {
	const announcementInterval = 100 * time.Millisecond
	const minRequestCount = 5
	cluster := startCluster(t, 7, Options{})
	receiver := cluster.nodes[6]
	requestCount := 0
	receiver.alterMessage = func(recipient *node, message *wire.Message) bool {
		if message.Kind == KindPayloadRequest && recipient == cluster.nodes[2] {
			requestCount++
		}
		return true
	}
	epoch := receiver.ledger.instance.committee.Epoch
	announceDigests := func(digests ...wire.Digest) {
		for index, digest := range digests {
			message := consensus.NewMessage(KindInventory, epoch, Inventory{Digests: []wire.Digest{digest}})
			err := receiver.ledger.HandleMessage(cluster.nodes[index].key.GetPublicKey(), message)
			if err != nil {
				t.Fatal(err)
			}
		}
		cluster.RunFor(announcementInterval)
	}
	offered := wire.Digest{1}
	for range 8 * time.Second / announcementInterval {
		announceDigests(offered, offered, offered)
	}
	requestCount = 0
	for step := range time.Minute / announcementInterval {
		announceDigests(wire.Digest{2, byte(step)}, offered, offered)
	}
	if requestCount < minRequestCount {
		t.Errorf("the honest announcer got %d requests, expected at least %d", requestCount, minRequestCount)
	}
}

// The ledger has no quorum. The relay holds two quotas of other authors, of which the receiver has room for one, and
// the broadcast of the relay's own payload is lost.
func TestOwnPayloadIsFetchedPastAFullRelayQuota(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	relay := cluster.nodes[0]
	receiver := cluster.nodes[1]
	crashNodes(cluster.nodes[2:])
	for _, author := range cluster.nodes[2:] {
		var payloads []protocol.Payload
		for index := range mempool.QuotaPayloadCount {
			payloads = append(payloads, author.signPayload(1, fmt.Sprint("relayed-", index)))
		}
		err := relay.receiveValue(author, KindPayloads, payloads)
		if err != nil {
			t.Fatal(err)
		}
		if author == cluster.nodes[3] {
			relay.process.Send(receiver.key.GetPublicKey(), consensus.NewMessage(KindPayloads, 0, payloads))
		}
		cluster.RunFor(50 * time.Millisecond)
	}
	var requested []Locator
	receiver.alterMessage = func(_ *node, message *wire.Message) bool {
		if message.Kind == KindPayloadRequest {
			requested = append(requested, decodeEnvelope[[]Locator](*message).Value...)
		}
		return true
	}
	relay.side = 1
	digest := relay.ledger.Submit(protocol.PayloadBatch, []byte("own"))
	cluster.RunFor(time.Millisecond)
	cluster.healPartition()
	cluster.RunFor(2 * time.Second)
	// Requests for the payloads of a proposal have its height.
	requested = slices.DeleteFunc(requested, func(locator Locator) bool { return locator.Height > 0 })
	if !receiver.ledger.IsPending(digest) || !slices.Equal(requested, []Locator{{Digest: digest}}) {
		t.Fatalf("IsPending=%t after requests for %d payloads, expected true after a request for that one alone",
			receiver.ledger.IsPending(digest), len(requested))
	}
}
