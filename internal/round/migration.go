package round

import (
	"fmt"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/migration"
	"tavora.example/fedledger/internal/wire"
)

// legacyRound executes the blocks of a round that an earlier protocol version opened.
type legacyRound interface {
	ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot)
}

// migratedRound is a legacyRound of protocol 1 or 2.
type migratedRound struct{ *migration.Round }

func (round migratedRound) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	entries, snapshotBytes := round.Round.ExecuteBlock(block)
	if snapshotBytes == nil {
		return entries, nil
	}
	return entries, decodeMigratedSnapshot(snapshotBytes)
}

// IsMigrating reports that an earlier protocol version opened the round. Such a state follows the log and the height,
// and has no check-ins, roster or result, so a validator takes no role in it.
func (state *State) IsMigrating() bool { return state.migrated != nil }

// openLegacyRound gives state the encodings whose digests are in the log, and returns the round_open entry.
func (state *State) openLegacyRound() (entry []byte) {
	state.EncodedSnapshot = NewEncodedSnapshot(state.Snapshot.legacyBytes)
	opened := migration.OpenRound(state.EncodedSnapshot.Join())
	state.migrated = migratedRound{opened}
	state.OpeningBytes = opened.OpeningBytes
	state.Frontier.Append(opened.OpeningEntry)
	return opened.OpeningEntry
}

func (state *State) migrateBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	entries, next = state.migrated.ExecuteBlock(block)
	for _, entry := range entries {
		state.Frontier.Append(entry)
	}
	if next != nil && state.Snapshot.IsBeforeProtocol5() && !next.IsBeforeProtocol5() {
		next.Membership.Settings.UpgradeRemoteBatchLimit()
		next.Membership.UpgradePrivacy(&state.Study.Settings)
	}
	if next != nil && !next.IsBeforeProtocol6() {
		next.Governance.AddPreconditions(&next.Membership)
		// With a schedule, trainers may have only submit_timeout, and a task states the settings.
		if !next.isScheduled() && next.Task.Digest == (wire.Digest{}) {
			next.Membership.Settings.UpgradeSubmitTimeout()
		}
	}
	return entries, next
}

func decodeMigratedSnapshot(data []byte) *Snapshot {
	snapshot, err := DecodeSnapshot(data)
	if err != nil {
		panic(fmt.Sprintf("snapshot of package migration: %v", err))
	}
	return snapshot
}
