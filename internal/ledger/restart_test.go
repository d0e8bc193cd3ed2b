package ledger

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

func (node *node) wipeAndStart() {
	node.disk = memorystore.New()
	node.startAt(0)
}

func (cluster *cluster) requireCaughtUp(node *node, timeout time.Duration) {
	cluster.test.Helper()
	if !cluster.RunUntil(timeout, func() bool {
		return node.ledger.IsReady() && node.state.height == cluster.getHeight()
	}) {
		cluster.test.Fatalf("node %d has not caught up after %v\n%s", node.index, timeout, cluster.describeNodes())
	}
}

// A payload whose block is certified anywhere is finalized after all validators lose power, with no new Submit.
func TestPowerLossAtEachStepOfACommit(t *testing.T) {
	certifiedCount := 0
	for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 3 * time.Millisecond {
		cluster := startCluster(t, 4, Options{})
		height := cluster.nodes[0].ledger.instance.replica.GetCertificates().Highest.Header.Height
		body := cluster.nodes[1].submitBody("data")
		cluster.RunFor(delay)
		crashNodes(cluster.nodes)
		certifiedNodeCount := 0
		for _, node := range cluster.nodes {
			if state, _ := node.getDurableArchive(0).readState(0); state.Certificates.Highest.Header.PayloadHeight >
				height {
				certifiedNodeCount++
			}
			node.startAt(0)
		}
		cluster.RunFor(delay / 2) // The second power loss falls into the restart rule or the view changes after it.
		crashNodes(cluster.nodes)
		startNodes(cluster.nodes)
		if certifiedNodeCount > 1 {
			certifiedCount++
			cluster.requireExecuted(body, cluster.nodes[0], 5*time.Second)
		}
		cluster.requireCommit(cluster.nodes[2], 5*time.Second)
	}
	if certifiedCount == 0 {
		t.Fatal("no power loss fell after a certificate")
	}
}

func TestStartReplaysStoredBlocksAcrossEpochs(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	target := cluster.nodes[2]
	for _, prefix := range []string{bodyEndRound, bodyEndEpoch, "data"} {
		cluster.requireExecuted(target.submitBody(prefix), target, 5*time.Second)
	}
	crashNodes(cluster.nodes)
	target.startAt(0)
	if status := target.ledger.GetStatus(); status.Height != cluster.getHeight() || status.Epoch != 1 {
		t.Fatalf("status after Start is %+v, expected height %d of epoch 1", status, cluster.getHeight())
	}
	if cluster.RunFor(time.Minute); target.ledger.IsReady() {
		t.Fatal("the validator is ready without a quorum of answers")
	}
}

func TestWipedLeaderDoesNotSignTwice(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 5 * time.Millisecond {
		cluster := startCluster(t, 4, Options{})
		leader := cluster.getLeader(cluster.nodes[0])
		leader.submitBody("data")
		cluster.RunFor(delay)
		leader.wipeAndStart()
		cluster.requireCommit(leader, 5*time.Second) // checkVote compares all of its signatures.
	}
}

func TestCatchUpWithLyingAndStallingPeers(t *testing.T) {
	cluster := startCluster(t, 10, Options{})
	for index := range 45 {
		prefix := "data"
		if index == 30 {
			prefix = bodyEndEpoch
		}
		cluster.requireExecuted(cluster.nodes[5].submitBody(prefix), cluster.nodes[5], 5*time.Second)
	}
	forgeries := []func(*Blocks){
		func(response *Blocks) { response.Blocks[0].References = nil },
		func(response *Blocks) { response.Proof.Attestations[0].Signature[0] ^= 1 },
		nil,
	}
	for index, forge := range forgeries {
		faultyNode := cluster.nodes[index+1]
		faultyNode.isByzantine, faultyNode.heightOffset = true, 1<<40
		faultyNode.alterMessage = func(_ *node, message *wire.Message) bool {
			if message.Kind == KindBlocks && forge != nil {
				envelope := decodeEnvelope[Blocks](*message)
				if envelope.Value.Proof != nil {
					forge(&envelope.Value)
				}
				*message = wire.NewMessage(KindBlocks, envelope)
				return true
			}
			return message.Kind.GetLane() == wire.LaneConsensus
		}
	}
	cluster.nodes[9].wipeAndStart()
	cluster.requireCaughtUp(cluster.nodes[9], 10*time.Second)
}

func TestCorruptRecordsAreRepairedFromPeers(t *testing.T) {
	for _, table := range []string{payloadTable, finalizedTable, safetyTable} {
		cluster := startCluster(t, 4, Options{})
		target := cluster.nodes[3]
		cluster.requireCommit(target, time.Second)
		crashNodes([]*node{target})
		batch := new(store.Batch)
		target.disk.Scan(store.NewKey(table), store.NewKey(table, 1<<32), func(key, value []byte) bool {
			value[min(len(value)-1, 9)] ^= 0x80
			batch.Set(key, value)
			return true
		})
		target.disk.WriteSynced(batch)
		target.startAt(0)
		if table != safetyTable && target.state.height != 0 {
			t.Fatalf("table %s: a corrupt record was executed", table)
		}
		cluster.requireCaughtUp(target, 5*time.Second)
		cluster.requireCommit(target, 5*time.Second)
	}
}

func TestSubmitAfterRestartDoesNotRepeatAPayload(t *testing.T) {
	for _, hasBlocks := range []bool{true, false} {
		t.Run(fmt.Sprintf("hasBlocks=%t", hasBlocks), func(t *testing.T) {
			cluster := startCluster(t, 4, Options{})
			author := cluster.getLastLeader()
			body := author.submitBody("data")
			cluster.requireExecuted(body, author, time.Second)
			if !hasBlocks {
				author.disk = memorystore.New()
			}
			author.startAt(author.state.height)
			digest := author.ledger.Submit(protocol.PayloadBatch, []byte(body))
			if author.ledger.IsPending(digest) == hasBlocks {
				t.Fatalf("IsPending is %t", hasBlocks)
			}
			if cluster.RunFor(time.Second); author.ledger.IsPending(digest) {
				t.Fatal("a finalized payload stays pending")
			}
			cluster.requireNoRepeats()
		})
	}
}

func TestSnapshotKeepsTheSafetyState(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	target := cluster.getLastLeader()
	for _, peer := range cluster.nodes {
		peer.alterMessage = func(to *node, message *wire.Message) bool {
			return to != target || message.Kind < consensus.KindLimit
		}
	}
	cluster.getLeader(target).submitBody("data")
	cluster.RunFor(time.Second)
	expected := *target.ledger.instance.replica.GetCertificates()
	target.installSnapshot(cluster.getHeight())
	if replica := target.ledger.instance.replica; !replica.IsRecovered() || replica.GetView() != expected.GetView() {
		t.Fatalf("view after the snapshot is %d, expected %d", replica.GetView(), expected.GetView())
	}
	dropMessages(cluster.nodes, func(wire.Kind) bool { return false })
	cluster.requireCommit(target, time.Second)
}

func TestPruneBoundsTheDisk(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	target := cluster.nodes[1]
	var sizes []int
	for range 3 {
		for range 10 {
			cluster.requireExecuted(target.submitBody(bodyEndRound), target, time.Second)
		}
		target.ledger.Prune(target.state.height - 2)
		cluster.RunFor(time.Second)
		sizes = append(sizes, target.disk.GetSizeBytes())
	}
	if sizes[2] > sizes[0]*11/10 {
		t.Fatalf("disk sizes after pruning are %v bytes, expected no growth", sizes)
	}
	if target.startAt(target.state.height - 2); target.state.height != cluster.getHeight() {
		t.Fatalf("replay after pruning reached height %d, expected %d", target.state.height, cluster.getHeight())
	}
}
