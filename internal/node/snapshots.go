package node

import (
	"fmt"
	"math"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// The last retainedBlockRounds ended rounds keep their blocks, and earlier ones until the blocks have
// retainedSnapshotSizes times the snapshot's bytes. A link that can follow the ledger carries a snapshot in less time
// than the ledger takes for as many bytes of blocks, so its validator still finds all blocks after that snapshot.
const retainedBlockRounds, retainedSnapshotSizes = 2, 2

// snapshotKey holds the first part of the snapshot, and snapshotTable each further one by its index.
const snapshotTable = "node/v1/snapshot"

var (
	snapshotKey    = store.NewKey(snapshotTable)
	snapshotEndKey = store.NewKey(snapshotTable, math.MaxUint64)
)

// snapshotStore keeps the snapshot from which the validator restarts, and prunes the blocks before it.
type snapshotStore struct {
	*replica
	// stored is the round of the stored snapshot, which catchup serves.
	stored *round.Context
	// positions holds those of the last snapshots, down to which blocks are kept.
	positions []snapshotPosition
	// executedBytes is the size of all blocks since the start of the process.
	executedBytes int
	hasPruned     bool
}

type snapshotPosition struct {
	height        uint64
	executedBytes int
}

// loadSnapshot returns the last stored snapshot, or that of the genesis file.
func (snapshots *snapshotStore) loadSnapshot() (*round.Snapshot, error) {
	snapshot, err := ReadSnapshot(snapshots.Store)
	if err != nil {
		return nil, fmt.Errorf("read the stored snapshot: %w", err)
	}
	if snapshot == nil {
		snapshot, entry := round.NewGenesisSnapshot(snapshots.Genesis)
		snapshots.log.Append(auditlog.Frontier{}, [][]byte{entry})
		return snapshot, nil
	}
	if expected := snapshots.Genesis.ComputeLedgerID(); snapshot.Domain.Ledger != expected {
		return nil, fmt.Errorf("the data directory belongs to ledger %v, expected %v from the genesis file",
			snapshot.Domain.Ledger, expected)
	}
	return snapshot, nil
}

// storeSnapshot replaces the stored snapshot once a checkpoint covers the current one. A peer that is far behind
// accepts only a certified snapshot, and the next checkpoint may need that peer's signature. A restart also passes
// through the start of each unproven epoch again, which gets it certified.
//
// The write needs no sync: if a crash loses it, the previous snapshot and the synced blocks give the same state.
// That of a halt is synced, so that a later release need not execute those blocks.
func (snapshots *snapshotStore) storeSnapshot() {
	snapshot := snapshots.state.Snapshot
	_, certifiedSize := snapshots.certifier.GetLatest()
	waitsForCheckpoint := snapshots.stored != nil && certifiedSize <= snapshots.state.GetOpeningIndex()
	if snapshots.stored == snapshots.state.Context || waitsForCheckpoint {
		return
	}
	batch := buildSnapshotBatch(snapshots.stored, snapshots.state.EncodedSnapshot)
	snapshots.stored = snapshots.state.Context
	write := snapshots.Store.Write
	if snapshot.IsHalted {
		write = snapshots.Store.WriteSynced
	}
	write(batch)
	snapshots.positions = append(snapshots.positions, snapshotPosition{snapshot.Height, snapshots.executedBytes})
	snapshots.pruneBlocks()
}

// pruneBlocks deletes those of earlier processes at its first chance, because their size is unknown.
func (snapshots *snapshotStore) pruneBlocks() {
	retainedBytes := retainedSnapshotSizes * snapshots.stored.EncodedSnapshot.GetSizeBytes()
	for len(snapshots.positions) > retainedBlockRounds {
		oldest := snapshots.positions[0]
		if snapshots.hasPruned && snapshots.executedBytes-oldest.executedBytes < retainedBytes {
			return
		}
		snapshots.ledger.Prune(oldest.height)
		snapshots.positions = snapshots.positions[1:]
		snapshots.hasPruned = true
	}
}

// buildSnapshotBatch writes the parts of encoded that differ from those of stored, which is nil if they are unknown.
// The parts of one history never become fewer.
func buildSnapshotBatch(stored *round.Context, encoded *round.EncodedSnapshot) *store.Batch {
	batch := new(store.Batch).Set(snapshotKey, encoded.Parts[0])
	var storedDigests []wire.Digest
	if stored == nil {
		batch.DeleteRange(store.NewKey(snapshotTable, uint64(len(encoded.Parts))), snapshotEndKey)
	} else {
		storedDigests = stored.EncodedSnapshot.Digests
	}
	for index := 1; index < len(encoded.Parts); index++ {
		if index >= len(storedDigests) || storedDigests[index] != encoded.Digests[index] {
			batch.Set(store.NewKey(snapshotTable, uint64(index)), encoded.Parts[index])
		}
	}
	return batch
}

// invalidateSnapshot has the stored snapshot replaced at once, because no stored blocks lead from it to the next.
func (snapshots *snapshotStore) invalidateSnapshot() { snapshots.stored = nil }

// ReadSnapshot returns the snapshot from which a node would start on records, or nil if there is none.
func ReadSnapshot(records store.Store) (*round.Snapshot, error) {
	// One scan sees the parts of one snapshot, also while the validator runs.
	var parts [][]byte
	records.Scan(snapshotKey, snapshotEndKey, func(_, part []byte) bool {
		parts = append(parts, part)
		return true
	})
	if len(parts) == 0 {
		return nil, nil
	}
	return round.DecodeSnapshotParts(parts)
}
