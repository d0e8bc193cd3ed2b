package round

import (
	"fmt"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/migration"
)

// IsMigrating reports that an earlier protocol version opened the round. Such a state follows the log and the height,
// and has no check-ins, roster or result, so a validator takes no role in it.
func (state *State) IsMigrating() bool { return state.migrated != nil }

// openLegacyRound gives state the encodings whose digests are in the log, and returns the round_open entry.
func (state *State) openLegacyRound() (entry []byte) {
	state.SnapshotBytes = state.Snapshot.legacyBytes
	state.migrated = migration.OpenRound(state.SnapshotBytes)
	state.OpeningBytes = state.migrated.OpeningBytes
	state.Frontier.Append(state.migrated.OpeningEntry)
	return state.migrated.OpeningEntry
}

func (state *State) migrateBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	entries, snapshotBytes := state.migrated.ExecuteBlock(block)
	for _, entry := range entries {
		state.Frontier.Append(entry)
	}
	if snapshotBytes == nil {
		return entries, nil
	}
	return entries, decodeMigratedSnapshot(snapshotBytes)
}

func decodeMigratedSnapshot(data []byte) *Snapshot {
	snapshot, err := DecodeSnapshot(data)
	if err != nil {
		panic(fmt.Sprintf("snapshot of package migration: %v", err))
	}
	return snapshot
}
