package node

import (
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A quorum can lose a close after only some of its validators have released shares. The others must also prevent a
// second close. If the ledger resumes before the roster, their record of that roster shows the loss. If it resumes
// after the roster, each validator that has lost its data assumes that it has voted for a close.

// pendingClosure marks a round whose roster is certified, and of which the validator has released no share.
var pendingClosure = wire.HashBytes([]byte("pending closure"))

// rejoinedRoundKey holds releaseGuard.rejoinedRound, because the restored state of the ledger ends before the round.
var rejoinedRoundKey = store.NewKey("node/v4/rejoined-round")

// recordRoster saves the current round with pendingClosure, outside the event loop. The roster must be certified.
func (guard *releaseGuard) recordRoster() {
	number := guard.state.Domain.Round
	if guard.isRosterRecorded() || guard.savingRosterRound == number {
		return
	}
	guard.savingRosterRound = number
	guard.Host.Go(func() func() {
		guard.mutex.Lock()
		defer guard.mutex.Unlock()
		if number > guard.savedRound {
			guard.saveReleaseLocked(number, pendingClosure)
			guard.savedRound = number - 1 // The release of this round still replaces the record.
		}
		return func() {
			guard.savedRosterRound = max(guard.savedRosterRound, number)
			guard.requestUpdate(0)
		}
	})
}

// isRosterRecorded reports whether a later start would detect the loss of the current round's roster.
func (guard *releaseGuard) isRosterRecorded() bool {
	return guard.ReleaseStore == nil || guard.isRoundReleased() || guard.state.Domain.Round <= guard.savedRosterRound
}

// isRosterLost reports whether the ledger precedes the roster that an earlier process has recorded.
func (guard *releaseGuard) isRosterLost() bool {
	current := guard.state.Domain.Round
	return current < guard.loadedRosterRound ||
		current == guard.loadedRosterRound && guard.state.Phase == protocol.PhaseCheckIn
}

func (guard *releaseGuard) loadRejoinedRound(isRestored bool) {
	if isRestored {
		guard.saveRejoinedRound(unknownReleaseRound)
		return
	}
	encoded, _ := guard.Store.Get(rejoinedRoundKey)
	if number, err := wire.Decode[uint64](encoded); err == nil {
		guard.rejoinedRound = *number
	}
}

func (guard *releaseGuard) saveRejoinedRound(number uint64) {
	guard.rejoinedRound = number
	guard.Store.WriteSynced(new(store.Batch).Set(rejoinedRoundKey, wire.Encode(number)))
}

// finishCatchUp runs at each start of the roles, after the deletion of the secrets of lost rounds.
func (guard *releaseGuard) finishCatchUp() {
	guard.loadedRosterRound = 0
	switch {
	case guard.rejoinedRound != unknownReleaseRound:
	case guard.state.Phase != protocol.PhaseCheckIn:
		guard.saveRejoinedRound(guard.state.Domain.Round)
	default:
		guard.saveRejoinedRound(0)
	}
}
