package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// The tests of this file limit the disk of the last of four validators.
const (
	limitedIndex          = 3
	limitedParameterCount = 100_000
	limitedShardBytes     = 2 * limitedParameterCount
)

// startWithLimitedDisk returns a cluster in the upload phase, and the free bytes of the validator at limitedIndex.
func startWithLimitedDisk(t *testing.T, memberCount, hospitalSize, freeBytes int) (*nodetest.Cluster, func() int) {
	cluster := nodetest.NewClusterWithMembers(t, 4, memberCount, hospitalSize, limitedParameterCount)
	limited := cluster.Validators[limitedIndex]
	diskBytes := freeBytes
	measureFreeBytes := func() int { return diskBytes - limited.Disk.GetSizeBytes() }
	limited.Stop()
	limited.AdjustConfig = func(config *core.Config) {
		config.MeasureFreeDiskBytes = func() (uint64, error) { return uint64(measureFreeBytes()), nil }
	}
	limited.Start()
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
	cluster.CheckInWithMembers()
	diskBytes += limited.Disk.GetSizeBytes()
	return cluster, measureFreeBytes
}

// The other validators have room, so they certify each batch. The member delivers it once it is finalized.
func TestFinalizedBatchesOfAMemberLeaveTheDiskReserve(t *testing.T) {
	const hospitalSize, memberIndex = 4, 4
	cluster, measureFreeBytes := startWithLimitedDisk(t, 1, hospitalSize, custody.MinFreeDiskBytes+2*limitedShardBytes)
	for _, workstation := range cluster.Workstations[memberIndex*hospitalSize:] {
		batch := cluster.MakeBatch(memberIndex, nil, workstation)
		cluster.Certify(1, batch, cluster.Deliver(batch, 0, 1, 2)...)
		cluster.RunFor(20 * nodetest.Latency)
		cluster.Deliver(batch, limitedIndex)
	}
	if actual := measureFreeBytes(); actual < custody.MinFreeDiskBytes {
		t.Errorf("%d bytes are free, expected at least %d", actual, custody.MinFreeDiskBytes)
	}
	// The round now needs the limited validator, which must repair the head that it has refused.
	cluster.Upload(cluster.Workstations[:memberIndex*hospitalSize]...)
	cluster.Validators[1].Stop()
	cluster.RequirePublished(cluster.Workstations...)
}

// All shards arrive before the first is on the disk.
func TestFirstBatchesOfMembersCannotFillTheDisk(t *testing.T) {
	const memberCount, minFreeBytes = 8, 256 << 20
	cluster, measureFreeBytes := startWithLimitedDisk(t, memberCount, 1, minFreeBytes+7*limitedShardBytes/2)
	for _, workstation := range cluster.Workstations[4:] {
		member := workstation.Home.Index
		cluster.Inject(member, limitedIndex, cluster.MakeBatch(member, nil, workstation).Deliveries[limitedIndex])
	}
	cluster.RunFor(10 * nodetest.Latency)
	if actual := measureFreeBytes(); actual < minFreeBytes || actual > minFreeBytes+limitedShardBytes {
		t.Errorf("%d bytes are free, expected %d and less than one shard", actual, minFreeBytes)
	}
}
