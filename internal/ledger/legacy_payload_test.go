package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
)

// A validator that migrates is one round behind the stored blocks, so it records none of their payloads as finalized.
// After it has executed one, another answer of the honest author arrives, and then the payload's round opens.
func TestExecutedLegacyPayloadNeitherBansItsAuthorNorBecomesPending(t *testing.T) {
	cluster := newCluster(t, 4, 1)
	startNodes(cluster.nodes[:2])
	target, author := cluster.nodes[0], cluster.nodes[1]
	committee := target.state.committee
	payload := author.signPayload(2, "legacy")
	payload.Kind -= protocol.KindsPerVersion
	digest := payload.ComputeDigest(committee.Ledger)
	payload.Signature = author.key.Sign(digest)
	block := safety.NewBlock(committee, safety.NewRootHeader(0), 1,
		[]safety.Reference{{Digest: digest, BodyBytes: uint32(len(payload.Body))}})
	proof := cluster.certifyHeader(safety.NewBlock(committee, block.Header, 2, nil).Header)
	deliverPayload := func() {
		if err := target.receiveValue(author, KindPayloads, []protocol.Payload{payload}); err != nil {
			t.Fatal(err)
		}
		cluster.RunFor(100 * time.Millisecond)
	}
	finalized := Blocks{Blocks: []safety.Block{*block}, Proof: &proof}
	if err := target.receiveValue(author, KindBlocks, finalized); err != nil {
		t.Fatal(err)
	}
	deliverPayload()
	if target.state.height != 1 {
		t.Fatalf("height is %d, expected 1", target.state.height)
	}
	target.state.round = payload.Round
	if target.ledger.IsPending(digest) {
		t.Error("the executed payload is pending, so the validator would announce and propose it")
	}
	target.installSnapshot(1) // The pool is now empty.
	deliverPayload()
	if !target.ledger.peers.byKey[author.key.GetPublicKey()].bannedUntil.IsZero() {
		t.Error("the honest author is banned")
	}
}
