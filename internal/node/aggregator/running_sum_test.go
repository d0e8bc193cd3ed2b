package aggregator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const runningSumSeedCount = 6

// The decoding corrects f wrong sums, so an exact aggregate does not show that each honest validator's sum is right.
func TestEachAnnouncedSumIsThatOfTheHeads(t *testing.T) {
	for seed := range uint64(runningSumSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkAnnouncedSums(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// checkAnnouncedSums extends the chains of two scripted gateways, while validator 0 misses shards, gets them late,
// loses them from its disk, restarts and computes slowly.
func checkAnnouncedSums(t *testing.T, random *rand.Rand) {
	const validatorCount, victim = 4, 0
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 2, 3, nodetest.ParameterCount,
		func(settings *membership.Settings) { settings.SubmitTimeout = membership.Duration(25 * time.Second) })
	validator := cluster.Validators[victim]
	validator.AdjustConfig = func(config *core.Config) { config.ShardMemoryBytes = []int{1, 1, 100, 0}[random.IntN(4)] }
	restart := func() {
		validator.Stop()
		validator.Start()
	}
	restart()
	cluster.WaitUntil("the restart", func() bool { return validator.Node.GetStatus().IsReady })
	cluster.CheckInWithMembers()
	opening, total := cluster.Workstations[0].Opening, make([]uint32, nodetest.ParameterCount)
	// sums is by the number of finalized batches.
	sums := [][]uint32{nil}
	addBatch := func(members ...*nodetest.Workstation) {
		for _, member := range members {
			field.AddVector(total, member.Update.GetVector())
		}
		sums = append(sums, slices.Clone(total))
	}
	hasFinalSum := false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		// The result needs the victim's sum.
		envelope.IsDropped = envelope.From == 3 && envelope.Message.Kind == wire.KindShardSumDigest
		if envelope.Message.Kind != wire.KindShardSumDigest {
			return
		}
		announced := nodetest.Decode[protocol.ShardSumDigest](envelope.Message.Header)
		shard := opening.GetLayout().Encode(slices.Clone(sums[announced.BatchCount]))[envelope.From]
		if announced.Digests[0] != aggregator.HashShardSum(opening.Domain, shard) {
			t.Fatalf("validator %d announces a wrong sum of %d batches", envelope.From, announced.BatchCount)
		}
		hasFinalSum = hasFinalSum || envelope.From == victim && announced.BatchCount == len(sums)-1
	}
	credited := cluster.Workstations[3 : 3*validatorCount]
	for own := range slices.Chunk(credited, 3) {
		addBatch(own...)
		cluster.Upload(own...)
	}
	credited = slices.Clone(credited)
	for _, index := range random.Perm(6) {
		member := cluster.Workstations[3*validatorCount+index]
		validator.ExtraTimerWorkTime = time.Duration(random.IntN(3)) * 400 * time.Millisecond
		batch := cluster.MakeBatch(member.Home.Index, nil, member)
		acknowledgements := cluster.Deliver(batch, 1, 2, 3)
		if delay := random.IntN(4); delay < 3 {
			cluster.RunAfter(time.Duration(delay)*1100*time.Millisecond, func() {
				cluster.Inject(member.Home.Index, victim, batch.Deliveries[victim])
			})
		}
		addBatch(member)
		credited = append(credited, member)
		cluster.Certify(1, batch, acknowledgements...)
		for range 2 {
			cluster.RunFor(time.Duration(100+random.IntN(2500)) * time.Millisecond / time.Duration(1+random.IntN(2)*4))
			switch names := validator.Disk.ListBlobs(custody.BlobDirectory); random.IntN(6) {
			case 0:
				restart()
			case 1:
				if len(names) > 0 {
					validator.Disk.DeleteBlob(custody.BlobDirectory + "/" + names[random.IntN(len(names))])
				}
			}
		}
	}
	validator.ExtraTimerWorkTime = 0
	cluster.RequirePublished(credited...)
	if !hasFinalSum {
		t.Error("the victim has announced no sum of all batches")
	}
}
