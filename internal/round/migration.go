package round

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/migration"
)

// IsMigrating reports that protocol version 1 opened the round. Such a state follows the log and the height, and has
// no check-ins, roster or result, so a validator takes no role in it.
func (state *State) IsMigrating() bool { return state.migrated != nil }

// openVersion1Round gives state the encodings whose digests version 1 logged, and returns the round_open entry.
func (state *State) openVersion1Round() (entry []byte) {
	state.SnapshotBytes = state.Snapshot.version1Bytes
	state.migrated = migration.OpenRound(state.SnapshotBytes)
	state.OpeningBytes = state.migrated.OpeningBytes
	state.Frontier.Append(state.migrated.OpeningEntry)
	return state.migrated.OpeningEntry
}

// migrateBlock upgrades at the first payload of the current version. Each version votes only for its own payload kinds
// and any two quorums share an honest validator, so all blocks that version 1 certified precede that payload.
func (state *State) migrateBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	execute := state.migrated.ExecuteBlock
	if slices.ContainsFunc(block.Payloads, func(payload *protocol.Payload) bool { return !payload.Kind.IsVersion1() }) {
		execute = state.migrated.Upgrade
	}
	entries, snapshotBytes := execute(block)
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
