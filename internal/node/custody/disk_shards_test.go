package custody_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// readCounter counts the reads of each blob of a store.
type readCounter struct {
	store.Store
	counts map[string]int
}

func (counter readCounter) ReadBlob(name string) ([]byte, bool) {
	counter.counts[name]++
	return counter.Store.ReadBlob(name)
}

// diskRound is a round in which validators 0 to 2 have no memory for shards, and validator 3 is a scripted gateway.
type diskRound struct {
	*nodetest.Cluster
	// readCounts is that of validator 1.
	readCounts map[string]int
}

func startDiskRound(t *testing.T) diskRound {
	cluster := diskRound{nodetest.NewCluster(t, 4, 2), map[string]int{}}
	for index, validator := range cluster.Validators[:3] {
		validator.AdjustConfig = func(config *core.Config) {
			config.ShardMemoryBytes = 1
			if index == 1 {
				config.Store = readCounter{config.Store, cluster.readCounts}
			}
		}
		cluster.restartValidator(index)
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

func (cluster diskRound) restartValidator(index int) {
	validator := cluster.Validators[index]
	validator.Stop()
	validator.Start()
	cluster.WaitUntil("the restart", func() bool { return validator.Node.GetStatus().IsReady })
}

// certifyBatch extends the chain of gateway 3 by its workstation at position, and returns the name of the shard's blob.
func (cluster diskRound) certifyBatch(position int, recipients ...int) (batch *nodetest.Batch, blobName string) {
	batch = cluster.MakeBatch(3, nil, cluster.Workstations[6+position])
	own := cluster.Validators[3].Acknowledge(1, batch.Subject, nil)
	cluster.Certify(1, batch, append(cluster.Deliver(batch, recipients...), own)...)
	cluster.RunFor(time.Second)
	return batch, fmt.Sprintf("%s/1-%s", custody.BlobDirectory, batch.Subject)
}

// requireExactSum stops validator 3, so that the result needs the shard sums of all others.
func (cluster diskRound) requireExactSum(t *testing.T, expectedRepairers ...int) {
	t.Helper()
	cluster.Validators[3].Stop()
	cluster.Upload(cluster.Workstations[:6]...)
	cluster.RequirePublished(cluster.Workstations...)
	for index := range 3 {
		hasRepaired := slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
			return envelope.From == index && envelope.Message.Kind == wire.KindShardRequest
		})
		if expected := slices.Contains(expectedRepairers, index); hasRepaired != expected {
			t.Errorf("validator %d: hasRepaired=%t, expected %t", index, hasRepaired, expected)
		}
	}
}

func TestShardsOnTheDiskAreVerifiedSummedAndServed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		cluster := startDiskRound(t)
		_, parentName := cluster.certifyBatch(0, 0, 1, 2)
		if restarts {
			cluster.restartValidator(1)
			cluster.RunFor(time.Second)
		}
		clear(cluster.readCounts)
		_, childName := cluster.certifyBatch(1, 1, 2)
		// The parent is read to verify its child, and to leave the running sum.
		if count := cluster.readCounts[parentName]; count != 2 {
			t.Errorf("restarts=%t: the parent was read %d times, expected 2", restarts, count)
		}
		clear(cluster.readCounts)
		cluster.requireExactSum(t, 0)
		if count := cluster.readCounts[childName]; count != 1 {
			t.Errorf("restarts=%t: the head was read %d times, expected once, for the repair", restarts, count)
		}
	}
}

func TestRunningSumIsRebuiltIfTheDiskLosesASupersededShard(t *testing.T) {
	cluster := startDiskRound(t)
	_, parentName := cluster.certifyBatch(0, 0, 1, 2)
	cluster.Validators[0].Disk.DeleteBlob(parentName)
	cluster.certifyBatch(1, 1, 2, 0)
	cluster.requireExactSum(t)
}

func TestHeadThatTheDiskLosesIsRepaired(t *testing.T) {
	cluster := startDiskRound(t)
	cluster.certifyBatch(0, 0, 1, 2)
	batch := cluster.MakeBatch(3, nil, cluster.Workstations[7])
	acknowledgements := cluster.Deliver(batch, 0, 1, 2)
	cluster.Validators[0].Disk.DeleteBlob(fmt.Sprintf("%s/1-%s", custody.BlobDirectory, batch.Subject))
	cluster.Certify(1, batch, acknowledgements...)
	cluster.requireExactSum(t, 0)
}

func TestBurstOfShardRequestsReadsTheDiskTwice(t *testing.T) {
	cluster := startDiskRound(t)
	batch, name := cluster.certifyBatch(0, 0, 1, 2)
	clear(cluster.readCounts)
	for range 10 {
		request := protocol.ShardReference{Round: 1, Batch: batch.Subject}
		cluster.Inject(0, 1, wire.NewMessage(wire.KindShardRequest, request))
	}
	cluster.RunFor(2 * nodetest.Latency)
	if count := cluster.readCounts[name]; count != 2 {
		t.Errorf("%s was read %d times, expected 2", name, count)
	}
}

func TestDeclineCancelsOnlyTheAnswersThatAreBeingRead(t *testing.T) {
	request, decline := wire.KindShardRequest, wire.KindDecline
	for name, test := range map[string]struct {
		kinds         []wire.Kind
		declinedKind  wire.Kind
		expectedCount int
	}{
		"declined":        {[]wire.Kind{request, decline}, wire.KindShardResponse, 0},
		"requested again": {[]wire.Kind{request, decline, request}, wire.KindShardResponse, 1},
		"declined twice":  {[]wire.Kind{request, decline, request, decline, request}, wire.KindShardResponse, 1},
		"another kind":    {[]wire.Kind{request, decline}, wire.KindStripe, 1},
	} {
		cluster := startDiskRound(t)
		batch, _ := cluster.certifyBatch(0, 0, 1, 2)
		messages := map[wire.Kind]wire.Message{
			request: wire.NewMessage(request, protocol.ShardReference{Round: 1, Batch: batch.Subject}),
			decline: wire.NewMessage(decline, test.declinedKind),
		}
		answerCount := 0
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.To == 0 && envelope.Message.Kind == wire.KindShardResponse {
				answerCount++
			}
		}
		for _, kind := range test.kinds {
			cluster.Inject(0, 1, messages[kind])
		}
		cluster.RunFor(time.Second)
		if answerCount != test.expectedCount {
			t.Errorf("%s: answerCount=%d, expected %d", name, answerCount, test.expectedCount)
		}
	}
}
