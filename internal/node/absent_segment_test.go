package node_test

import (
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestFirstStatusCountsAnAbsentSegment(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	snapshot, genesisEntry := round.NewGenesisSnapshot(cluster.Genesis)
	entries := [][]byte{genesisEntry}
	for index := range segment.EntryCount {
		entry := []byte(strconv.Itoa(index))
		entries = append(entries, entry)
		snapshot.Frontier.Append(entry)
	}
	snapshot.Domain.Round++
	disk := memorystore.New()
	log := logstore.New(disk)
	log.Append(auditlog.Frontier{}, entries)
	log.SealSegment(0)
	disk.WriteSynced(new(store.Batch).Set(store.NewKey("node/v1/snapshot"), wire.Encode(snapshot)))
	validator := cluster.Validators[0]
	for _, expected := range []int64{0, segment.EntryCount} {
		validator.Disk = disk.Clone()
		validator.Start()
		if actual := validator.Node.GetStatus().MissingEntryCount; actual != expected {
			t.Errorf("%d entries are missing, expected %d", actual, expected)
		}
		disk.DeleteSegment(segment.FormatName(0))
	}
}
