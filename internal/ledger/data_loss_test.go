package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// backup is a node's disk, with the height of the application's snapshot.
type backup struct {
	disk   *memorystore.Store
	height uint64
}

func takeBackups(nodes []*node) (backups []backup) {
	for _, node := range nodes {
		backups = append(backups, backup{node.disk.Clone(), node.snapshotHeight})
	}
	return backups
}

// restoreBackups replaces the disks of nodes, and leaves them stopped.
func restoreBackups(nodes []*node, backups []backup) {
	crashNodes(nodes)
	for index, node := range nodes {
		node.disk = backups[index].disk.Clone()
		node.snapshotHeight = backups[index].height
		node.state = node.cluster.history[node.snapshotHeight]
		SetRestored(node.disk, true)
	}
}

// forgetLostHistory lets the stopped nodes replace the blocks that none of their disks can execute, and sign again in
// any view. Agreement stays required for all other blocks.
func (cluster *cluster) forgetLostHistory(nodes []*node) {
	var height uint64
	for _, node := range nodes {
		saved := *node
		node.disk = node.disk.Clone()
		node.side = -1
		node.startAt(node.snapshotHeight)
		height = max(height, node.state.height)
		*node = saved
	}
	cluster.RunFor(time.Second) // The messages in transit reach no process.
	cluster.history = cluster.history[:height+1]
	clear(cluster.signedHeaders)
}

func (cluster *cluster) requireNoCommit(author *node) {
	cluster.test.Helper()
	body := author.submitBody("data")
	cluster.RunFor(time.Minute)
	if _, isFinalized := cluster.finalizedHeights[body]; isFinalized {
		cluster.test.Fatalf("%q is finalized, expected no commit\n%s", body, cluster.describeNodes())
	}
}

func confirmLoss(nodes []*node, lost ...*node) {
	var keys []identity.PublicKey
	for _, node := range lost {
		keys = append(keys, node.key.GetPublicKey())
	}
	for _, node := range nodes {
		node.ledger.ConfirmLoss(keys)
	}
}

func TestRestoredQuorumWaitsForASilentSurvivor(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	survivor := cluster.nodes[0]
	restored := cluster.nodes[1:]
	backups := takeBackups(restored)
	cluster.requireCommit(survivor, time.Second)
	restoreBackups(restored, backups)
	survivor.side = 1
	cluster.RunFor(time.Second)
	for range 2 { // A restart does not end the wait.
		crashNodes(restored)
		startNodes(restored)
		cluster.requireNoCommit(restored[0])
	}
	expected := []identity.PublicKey{survivor.key.GetPublicKey()}
	if awaited := restored[0].ledger.ListAwaited(); !slices.Equal(awaited, expected) {
		t.Fatalf("the awaited validators are %v, expected %v", awaited, expected)
	}
	cluster.healPartition()
	cluster.requireCommit(restored[0], 5*time.Second)

	// All count as intact again, so a plain restart of a quorum needs no operator.
	cluster.RunFor(time.Second)
	crashNodes(cluster.nodes)
	startNodes(restored)
	cluster.requireCommit(restored[0], 5*time.Second)
}

func TestRestoredQuorumWaitsForASnapshotThatNoCertificateShows(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	backups := takeBackups(cluster.nodes)
	cluster.requireCommit(cluster.nodes[0], time.Second)
	backups[3].height = cluster.getHeight()
	restoreBackups(cluster.nodes, backups)
	cluster.forgetLostHistory(cluster.nodes)
	startNodes(cluster.nodes)
	cluster.requireNoCommit(cluster.nodes[0])
	for _, node := range cluster.nodes[:3] {
		node.installSnapshot(backups[3].height)
	}
	cluster.requireCommit(cluster.nodes[0], 15*time.Second)
}

func TestLossNeedsTheConfirmationOfAQuorum(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	restored := cluster.nodes[1:]
	backups := takeBackups(restored)
	cluster.requireCommit(restored[0], time.Second)
	crashNodes(cluster.nodes)
	restoreBackups(restored, backups)
	cluster.forgetLostHistory(restored)
	startNodes(restored)
	confirmLoss(restored[:2], cluster.nodes[0])
	cluster.requireNoCommit(restored[0])
	confirmLoss(restored[2:], cluster.nodes[0])
	cluster.requireCommit(restored[0], 5*time.Second)
}

func TestRestoredValidatorNeedsOnlyAQuorum(t *testing.T) {
	for _, validatorCount := range []int{4, 5, 6, 7} {
		cluster := startCluster(t, validatorCount, Options{})
		restored := cluster.nodes[:identity.GetFaultLimit(validatorCount)]
		backups := takeBackups(restored)
		cluster.requireCommit(restored[0], time.Second)
		crashNodes(cluster.nodes[identity.GetQuorum(validatorCount):])
		restoreBackups(restored, backups)
		startNodes(restored)
		cluster.requireCommit(restored[0], 5*time.Second)
	}
}

// withholdKinds keeps messages of kinds from target.
func (cluster *cluster) withholdKinds(target *node, kinds ...wire.Kind) {
	for _, sender := range cluster.nodes {
		sender.alterMessage = func(to *node, message *wire.Message) bool {
			return to != target || !slices.Contains(kinds, message.Kind)
		}
	}
}

// startWithCertificatesOnly returns a cluster whose last node has synced certificates without the messages of kinds,
// and whose other nodes have lost all data.
func startWithCertificatesOnly(t *testing.T, kinds ...wire.Kind) *cluster {
	cluster := startCluster(t, 4, Options{})
	survivor := cluster.nodes[3]
	cluster.withholdKinds(survivor, kinds...)
	for range 3 {
		cluster.nodes[0].submitBody("data")
		cluster.RunFor(time.Second)
	}
	survivor.ledger.writer.runAfterSync(func() {})
	cluster.RunFor(time.Second)
	cluster.withholdKinds(nil)
	crashNodes(cluster.nodes)
	restoreBackups(cluster.nodes[:3], slices.Repeat([]backup{{disk: memorystore.New()}}, 3))
	cluster.forgetLostHistory(cluster.nodes)
	startNodes(cluster.nodes)
	return cluster
}

func TestLedgerResumesWithoutItsCertifiedBlocks(t *testing.T) {
	for name, kinds := range map[string][]wire.Kind{
		"blocks":   {consensus.KindProposal, KindBlocks},
		"payloads": {KindPayloads},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithCertificatesOnly(t, kinds...)
			cluster.requireCommit(cluster.nodes[0], 15*time.Second)
			for _, node := range cluster.nodes {
				cluster.requireCaughtUp(node, time.Second)
			}
			cluster.RunFor(time.Second)
			crashNodes(cluster.nodes)
			for _, node := range cluster.nodes[1:] {
				node.startAt(0)
			}
			cluster.requireCommit(cluster.nodes[3], 5*time.Second)
		})
	}
}

func TestIntactValidatorsKeepTheirLocksUntilALossIsConfirmed(t *testing.T) {
	cluster := startWithCertificatesOnly(t, KindPayloads)
	crashNodes(cluster.nodes)
	for _, node := range cluster.nodes {
		SetRestored(node.disk, false)
	}
	startNodes(cluster.nodes)
	cluster.RunFor(time.Second)
	confirmLoss(cluster.nodes[:2])
	cluster.requireNoCommit(cluster.nodes[0])
	confirmLoss(cluster.nodes[2:3])
	cluster.requireCommit(cluster.nodes[0], 30*time.Second)
}

func TestNoResumptionWhileAValidatorIsSilent(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	survivor := cluster.nodes[0]
	restored := cluster.nodes[1:]
	backups := takeBackups(restored)
	cluster.requireCommit(survivor, time.Second)
	restoreBackups(restored, backups)
	cluster.RunFor(time.Second)
	// The survivor supplies its certificates, understates its height, and is otherwise silent.
	survivor.alterMessage = func(_ *node, message *wire.Message) bool {
		if message.Kind != consensus.KindRecoveryResponse {
			return false
		}
		envelope := decodeEnvelope[consensus.RecoveryResponse](*message)
		envelope.Value.Height = 0
		*message = wire.NewMessage(message.Kind, envelope)
		return true
	}
	survivor.heightOffset = -survivor.state.height
	startNodes(restored)
	cluster.RunFor(time.Second)
	survivor.side = 1
	cluster.requireNoCommit(restored[0])
	if !restored[0].ledger.IsBlockMissing() {
		t.Fatal("IsBlockMissing is false, expected true")
	}
	survivor.alterMessage = nil
	cluster.healPartition()
	cluster.requireCommit(restored[0], 15*time.Second)
}

func TestResumptionVotesWithinTheFaultLimitCertifyNothing(t *testing.T) {
	cluster := startCluster(t, 7, Options{})
	executed := cluster.nodes[0].ledger.instance.chain.executed
	cluster.requireCommit(cluster.nodes[2], time.Second)
	for range 5 {
		for _, faulty := range cluster.nodes[:2] {
			faulty.isByzantine = true
			faulty.ledger.instance.replica.VoteForResumption(
				safety.Position{Height: executed.Height, Digest: executed.Digest})
			faulty.ledger.instance.advance()
		}
		cluster.requireCommit(cluster.nodes[2], 5*time.Second)
	}
}

func TestValidatorThatDidNotVoteHoldsItsCertifiedChain(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	target := cluster.nodes[3]
	target.startAt(0) // Its floor keeps it from voting in the next commit.
	cluster.requireCaughtUp(target, time.Second)
	cluster.requireCommit(cluster.nodes[0], time.Second)
	crashNodes(cluster.nodes)
	target.startAt(0)
	if !target.ledger.instance.hasCertifiedChain() {
		t.Fatalf("the block at %+v is missing", target.ledger.instance.fetcher.missingBlock)
	}
}

func TestHaltDiscardsACertificateWithoutItsBlock(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	target := cluster.nodes[3]
	instance := cluster.nodes[1].ledger.instance
	cluster.withholdKinds(target, consensus.KindProposal, KindBlocks)
	cluster.nodes[0].submitBody("data")
	hasCertificate := cluster.RunUntil(time.Second, instance.hasUncommittedPayloads)
	if !hasCertificate {
		t.Fatal("the block with payloads was never the highest certified one")
	}
	state := safety.State{Certificates: *instance.replica.GetCertificates()}
	target.disk.WriteSynced(new(store.Batch).Set(store.NewKey(safetyTable, 0), wire.Encode(state)))
	target.ledger.RecordHalt()
	crashNodes(cluster.nodes)
	target.startAt(0)
	if !target.ledger.instance.hasCertifiedChain() {
		t.Fatalf("the block at %+v is missing", target.ledger.instance.fetcher.missingBlock)
	}
}

func TestSurvivorReturnsToTheTermOfARestoredQuorum(t *testing.T) {
	cluster := startCluster(t, 4, Options{})
	survivor := cluster.nodes[3]
	const term = 29
	for survivor.getTerm() < term {
		for _, node := range cluster.nodes {
			node.ledger.instance.suspectLeader("test")
			node.ledger.instance.advance()
		}
		cluster.requireCommit(survivor, 5*time.Second)
	}
	crashNodes(cluster.nodes)
	restoreBackups(cluster.nodes[:3], slices.Repeat([]backup{{disk: memorystore.New()}}, 3))
	startNodes(cluster.nodes)
	cluster.requireCommit(survivor, 5*time.Second)
	crashNodes(cluster.nodes[term%4 : term%4+1])
	cluster.requireCommit(survivor, 4*time.Second)
}

// runQuorumLoss restores most disks to different moments of a faulty run, and starts the nodes in a random order.
func runQuorumLoss(t *testing.T, validatorCount int, seed uint64) {
	cluster := newCluster(t, validatorCount, seed)
	random := cluster.random
	startNodes(cluster.nodes)
	backups := takeBackups(cluster.nodes)
	for range 40 {
		target := cluster.nodes[random.IntN(validatorCount)]
		target.submitBody("data")
		switch random.IntN(10) {
		case 0:
			target.startAt(target.snapshotHeight)
		case 1:
			cluster.withholdKinds(target, KindPayloads)
		case 2:
			cluster.withholdKinds(target, consensus.KindProposal, KindBlocks)
		case 3:
			if target.state.height < cluster.getHeight() {
				target.snapshotHeight = cluster.getHeight()
				target.installSnapshot(target.snapshotHeight)
				backups[target.index] = takeBackups([]*node{target})[0]
			}
		}
		cluster.RunFor(cluster.drawDuration(200 * time.Millisecond))
		if random.IntN(3) == 0 {
			backups[target.index] = takeBackups([]*node{target})[0]
		}
	}
	cluster.withholdKinds(nil)
	crashNodes(cluster.nodes)
	lostCount := random.IntN(2) * random.IntN(identity.GetFaultLimit(validatorCount)+1)
	remaining := cluster.nodes[lostCount:]
	intactCount := random.IntN(2)
	restoreBackups(remaining[intactCount:], backups[lostCount+intactCount:])
	cluster.forgetLostHistory(remaining)
	for _, index := range random.Perm(len(remaining)) {
		remaining[index].startAt(remaining[index].snapshotHeight)
		if lostCount > 0 {
			confirmLoss(remaining[index:index+1], cluster.nodes[:lostCount]...)
		}
		cluster.RunFor(time.Duration(random.IntN(2)) * cluster.drawDuration(20*time.Second))
	}
	remaining[0].submitBody("data")
	// No blocks lead to a snapshot, so the application transfers it. That may take any time.
	cluster.RunFor(time.Duration(random.IntN(2)) * 20 * time.Second)
	for _, source := range remaining {
		for _, node := range remaining {
			if node.state.height < source.snapshotHeight {
				node.installSnapshot(source.snapshotHeight)
			}
		}
	}
	cluster.requireCommit(remaining[0], 30*time.Second)
	for _, node := range remaining {
		cluster.requireCaughtUp(node, 5*time.Second)
		cluster.requireCommit(node, 5*time.Second)
	}
}

func TestSimulationOfQuorumLoss(t *testing.T) {
	for _, validatorCount := range []int{4, 5, 7} {
		for seed := *firstSeed; seed < *firstSeed+4**seedCount; seed++ {
			t.Run(fmt.Sprintf("n=%d/seed=%d", validatorCount, seed), func(t *testing.T) {
				t.Parallel()
				runQuorumLoss(t, validatorCount, seed)
			})
		}
	}
}
