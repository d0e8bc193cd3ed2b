package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// runHistory runs view changes, a commit and a catch-up, always the same, and shows each message to observe.
func runHistory(test testing.TB, observe func(sender *node, message *wire.Message)) *cluster {
	cluster := newCluster(test, 4, 1)
	for _, sender := range cluster.nodes {
		sender.alterMessage = func(_ *node, message *wire.Message) bool {
			observe(sender, message)
			return true
		}
	}
	startNodes(cluster.nodes)
	cluster.requireCommit(cluster.nodes[1], 5*time.Second)
	cluster.nodes[3].wipeAndStart()
	cluster.requireCaughtUp(cluster.nodes[3], 5*time.Second)
	return cluster
}

// FuzzHandleMessage starts from real messages. No input may cause a panic or stop the ledger.
func FuzzHandleMessage(f *testing.F) {
	countsByKind := make(map[wire.Kind]int)
	runHistory(f, func(sender *node, message *wire.Message) {
		if countsByKind[message.Kind]++; countsByKind[message.Kind] <= 4 {
			f.Add(uint8(message.Kind), uint8(sender.index), message.Header)
		}
	})
	for _, kind := range []wire.Kind{KindInventory, KindFinalized} {
		f.Add(uint8(kind), uint8(1), consensus.NewMessage(kind, 0, Inventory{Digests: make([]wire.Digest, 1)}).Header)
	}
	f.Fuzz(func(t *testing.T, kind, senderIndex uint8, header []byte) {
		deliver := func(cluster *cluster, receiver int) {
			sender := cluster.nodes[(receiver+1+int(senderIndex%3))%4]
			// An error is the expected result for most inputs.
			_ = cluster.nodes[receiver].ledger.HandleMessage(sender.key.GetPublicKey(),
				wire.Message{Kind: wire.Kind(kind), Header: header})
		}
		// The certificates in the input are news to a cluster that has just started. It cannot be required to
		// commit, because they come from another run, as if a whole quorum had signed twice.
		fresh := newCluster(t, 4, 1)
		startNodes(fresh.nodes)
		fresh.RunFor(50 * time.Millisecond)
		deliver(fresh, 0)
		fresh.RunFor(time.Second)

		// In the run that they come from, they are news to a wiped validator.
		cluster := runHistory(t, func(*node, *wire.Message) {})
		cluster.nodes[3].wipeAndStart()
		deliver(cluster, 0)
		deliver(cluster, 3)
		cluster.requireCommit(cluster.nodes[0], 10*time.Second)
	})
}
