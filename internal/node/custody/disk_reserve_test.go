package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestUnorderedBatchesOfAMemberLeaveDiskSpaceForOthers(t *testing.T) {
	const (
		hospitalSize, parameterCount = 12, 20_000
		shardBytes                   = 2 * parameterCount
		honestIndex, faultyIndex     = 4, 5
		// Beside the spools of six gateways, the disk has room for 36 shards.
		diskBytes = custody.MinFreeDiskBytes + 6*3<<20 + 36*shardBytes
	)
	cluster := nodetest.NewClusterWithMembers(t, 4, 2, hospitalSize, parameterCount)
	for _, validator := range cluster.Validators[:4] {
		validator.Stop()
		validator.AdjustConfig = func(config *core.Config) {
			config.MeasureFreeDiskBytes = func() (uint64, error) {
				return uint64(diskBytes - validator.Disk.GetSizeBytes()), nil
			}
		}
		validator.Start()
	}
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
	cluster.CheckInWithMembers()
	empty := &nodetest.Batch{Sum: make([]uint32, parameterCount)}
	storedCount := 0
	for _, workstation := range cluster.Workstations[faultyIndex*hospitalSize:] {
		storedCount += len(cluster.Deliver(cluster.MakeChildBatch(faultyIndex, empty, nil, workstation), 1))
	}
	if storedCount > 7 {
		t.Errorf("%d unordered batches are stored, expected at most 7", storedCount)
	}
	for _, workstation := range cluster.Workstations[honestIndex*hospitalSize:][:2] {
		batch := cluster.MakeBatch(honestIndex, nil, workstation)
		acknowledgements := cluster.DeliverToAll(batch)
		if len(acknowledgements) != 4 {
			t.Fatalf("an honest batch has %d acknowledgements, expected 4", len(acknowledgements))
		}
		cluster.Certify(1, batch, acknowledgements...)
	}
}
