package custody_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// spillDelayer is a host and a store that queue each write of a spilled shard, and its completion, in pending.
type spillDelayer struct {
	host.Host
	store.Store
	pending []func()
}

func (delayer *spillDelayer) WriteBlob(name string, parts ...[]byte) {
	if !strings.HasSuffix(name, "spill") {
		delayer.Store.WriteBlob(name, parts...)
		return
	}
	delayer.pending = append(delayer.pending, func() { delayer.Store.WriteBlob(name, parts...) })
}

func (delayer *spillDelayer) Go(work func() func()) {
	delayer.Host.Go(func() func() {
		pendingCount := len(delayer.pending)
		completion := work()
		if len(delayer.pending) == pendingCount {
			return completion
		}
		delayer.pending = append(delayer.pending, completion)
		return nil
	})
}

func TestShardThatIsSpilledAfterItsRoundIsDeleted(t *testing.T) {
	const hospitalSize, floodCount = 9, 260
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, hospitalSize, nodetest.ParameterCount,
		func(settings *membership.Settings) {
			settings.OwnBatchLimit = floodCount
			settings.SubmitTimeout = membership.Duration(10 * time.Second)
		})
	validator := cluster.Validators[1]
	delayer := &spillDelayer{}
	validator.AdjustConfig = func(config *core.Config) {
		delayer.Host, delayer.Store = config.Host, config.Store
		config.Host, config.Store = delayer, delayer
	}
	cluster.CheckInWithMembers()
	validator.Stop()
	validator.Start()
	cluster.WaitUntil("the restart", func() bool { return validator.Node.GetStatus().IsReady })
	honest, faulty := cluster.Workstations[:4*hospitalSize], cluster.Workstations[4*hospitalSize:]
	empty := &nodetest.Batch{Sum: make([]uint32, nodetest.ParameterCount)}
	for subset := 1; subset <= floodCount; subset++ {
		members := slices.DeleteFunc(slices.Clone(faulty), func(member *nodetest.Workstation) bool {
			return subset>>(member.ID%hospitalSize)&1 == 0
		})
		cluster.Deliver(cluster.MakeChildBatch(4, empty, nil, members...), 1)
	}
	cluster.Upload(honest...)
	cluster.RequirePublished(honest...)
	cluster.RunFor(time.Second)
	if len(delayer.pending) == 0 {
		t.Fatal("no spill is in progress, expected one for each shard beyond the pool")
	}
	for _, runStep := range delayer.pending {
		runStep()
	}
	cluster.RunFor(time.Second)
	if names := validator.Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
		t.Errorf("the blobs %v remain after the round, expected none", names)
	}
}
