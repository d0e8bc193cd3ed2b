package node_test

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func readSnapshotRecords(validator *nodetest.Validator) map[string][]byte {
	const table = "node/v1/snapshot"
	records := map[string][]byte{}
	validator.Disk.Scan(store.NewKey(table), store.NewKey(table, math.MaxUint64), func(key, value []byte) bool {
		records[string(key)] = value
		return true
	})
	return records
}

func TestRoundStoresNoStudyThatItHasNotChanged(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	name := strings.Repeat("idle", 10)
	cluster.CreateStudy(nodetest.StudyOptions{Name: name, Hospitals: []int{0, 1, 2}, ParameterCount: 8})
	validator := cluster.Validators[0]
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	before := readSnapshotRecords(validator)
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	termsDigest := cluster.GetSnapshot().Membership.GetStudy(1).TermsDigest
	for key, value := range readSnapshotRecords(validator) {
		if bytes.Contains(value, termsDigest[:]) && !bytes.Equal(value, before[key]) {
			t.Errorf("a round of study 0 has rewritten the record %q, which holds study 1", key)
		}
	}
	stored, err := node.ReadSnapshot(validator.Disk)
	if err != nil || !bytes.Equal(wire.Encode(stored), wire.Encode(cluster.GetSnapshot())) {
		t.Errorf("the stored snapshot differs from the current one (error: %v)", err)
	}
}
