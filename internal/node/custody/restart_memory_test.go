package custody

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

func TestRestartLeavesSpilledShardsOnTheDisk(t *testing.T) {
	const shardBytes = 4096
	disk := memorystore.New()
	resident, spilled := wire.Digest{1}, wire.Digest{2}
	var records []*record
	for _, subject := range []wire.Digest{resident, spilled} {
		records = append(records, &record{
			Subject: subject, Manifest: &protocol.BatchManifest{},
			ShardSizeBytes: shardBytes, shard: make([]byte, shardBytes),
		})
	}
	writeSegment(disk, 0, records)
	disk.WriteBlob(formatBlobName(0, spilled)+spillSuffix, make([]byte, shardBytes))
	context := &round.Context{Membership: &membership.Membership{}, Layout: dispersal.NewLayout(shardBytes/4, 1)}
	custodian := New(Config{Store: disk, State: &round.State{Context: context}})
	if !custodian.IsHeld(spilled) || custodian.FindShard(spilled) != nil {
		t.Error("the spilled shard is in memory or lost, expected it on the disk")
	}
	if actual := cap(custodian.deliveries[resident].stored.shard); actual != shardBytes {
		t.Errorf("the resident shard keeps %d bytes in memory, expected %d", actual, shardBytes)
	}
}
