package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestOnlyBatchesWithOneParentShareTheSlotOfAMember(t *testing.T) {
	const batchLimit, storedLimit, memberIndex = 2, 10, 4
	for _, test := range []struct {
		gateway       int
		hasSameParent bool
		expectedCount int
	}{{memberIndex, true, storedLimit}, {memberIndex, false, batchLimit}, {faultyIndex, true, batchLimit}} {
		cluster := nodetest.NewClusterWithMembers(t, 4, 1, 1, nodetest.ParameterCount,
			func(settings *membership.Settings) { settings.OwnBatchLimit = batchLimit })
		cluster.CheckInWithMembers()
		parent := &nodetest.Batch{Subject: wire.Digest{1}, Sum: make([]uint32, nodetest.ParameterCount)}
		heldCount := 0
		for index := range byte(storedLimit + 2) {
			parent.Sum[0] = uint32(index)
			if !test.hasSameParent {
				parent.Subject[1] = index
			}
			child := cluster.MakeChildBatch(test.gateway, parent, nil, cluster.Workstations[test.gateway])
			cluster.Deliver(child, 0)
			if !isReportedMissing(cluster, test.gateway, child.Subject) {
				heldCount++
			}
		}
		if heldCount != test.expectedCount {
			t.Errorf("%+v: heldCount=%d", test, heldCount)
		}
	}
}
