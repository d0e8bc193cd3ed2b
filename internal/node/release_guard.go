package node

import (
	"errors"
	"io/fs"
	"math"
	"sync"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A ledger that has lost a round can admit one of its check-ins again, and call for the other secret of that
// workstation. Each validator therefore records its last release of shares outside the data directory. Within the fault
// limit the ledger never returns to a point before it, so the loss of one disk costs no share key.

// unknownReleaseRound replaces the round of a missing record after a loss of data.
const unknownReleaseRound = math.MaxUint64

// unknownClosure marks the round in which the validator has deleted its secrets after a loss of data. It may have
// released shares of that round, and no share key that it holds since was used in it.
var unknownClosure = wire.HashBytes([]byte("unknown closure"))

// hasReleaseRecordKey is in the data directory once a start has found or written the record outside it.
var hasReleaseRecordKey = store.NewKey("node/v4/has-release-record")

// releaseGuard keeps the validator from releasing the shares of one check-in under two closures.
type releaseGuard struct {
	*replica
	// lastRound and lastClosure describe the last release. lastClosure is zero if only a bound on the round is known.
	lastRound   uint64
	lastClosure wire.Digest
	// loadedRosterRound is the round of a loaded record with pendingClosure, until the validator has caught up.
	loadedRosterRound uint64
	// savingRosterRound and savedRosterRound are the rounds of the last started and finished write of recordRoster.
	savingRosterRound, savedRosterRound uint64
	// rejoinedRound is the round after whose roster the validator has caught up after a loss of data, or 0. It is
	// unknownReleaseRound from the loss until the validator has caught up.
	rejoinedRound uint64
	// decision is nil until the first close.
	decision *closureDecision

	// mutex guards ReleaseStore and savedRound, because the workers of two rounds may run in any order.
	mutex      sync.Mutex
	savedRound uint64
}

// loadRelease reads the record. Without one, it assumes a release in all rounds if isRestored or if there was a record
// before, because the data directory may be an unmarked copy. Otherwise it assumes one in those before currentRound.
func (guard *releaseGuard) loadRelease(currentRound uint64, isRestored bool) (err error) {
	if guard.ReleaseStore == nil {
		return nil
	}
	guard.lastRound, guard.lastClosure, err = guard.ReleaseStore.LoadRelease()
	_, hadRecord := guard.Store.Get(hasReleaseRecordKey)
	hasRecord := err == nil
	if guard.lastClosure == pendingClosure {
		guard.loadedRosterRound = guard.lastRound
		guard.lastRound--
		guard.lastClosure = wire.Digest{}
	}
	guard.loadRejoinedRound(isRestored)
	switch {
	case hasRecord:
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case isRestored || hadRecord:
		hasRecord = guard.resetRelease(unknownReleaseRound, wire.Digest{})
	default:
		hasRecord = guard.resetRelease(currentRound-1, wire.Digest{})
	}
	if hasRecord && !hadRecord {
		guard.Store.Write(new(store.Batch).Set(hasReleaseRecordKey, wire.Encode(true)))
	}
	return nil
}

// resetRelease records that the shares and share keys that the validator holds were not released after lastRound.
func (guard *releaseGuard) resetRelease(lastRound uint64, closure wire.Digest) (isSaved bool) {
	guard.lastRound = lastRound
	guard.lastClosure = closure
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	return guard.saveReleaseLocked(lastRound, closure)
}

// isReleasedRoundLost reports whether the ledger precedes the roster of the last release. A validator that has caught
// up may lack the block of the closure, but not the roster, which a quorum has executed before the first upload.
func (guard *releaseGuard) isReleasedRoundLost() bool {
	current := guard.state.Domain.Round
	return current < guard.lastRound ||
		current == guard.lastRound && guard.state.Phase == protocol.PhaseCheckIn && guard.lastClosure != unknownClosure
}

// isClosureLost reports whether the ledger has yet to close a round of which the validator may have released shares,
// or for whose close it may have voted before a loss of data.
func (guard *releaseGuard) isClosureLost() bool {
	return guard.state.Phase == protocol.PhaseSubmit &&
		(guard.isRoundReleased() || guard.state.Domain.Round == guard.rejoinedRound)
}

// isRoundReleased reports whether the validator may have released shares of the current round.
func (guard *releaseGuard) isRoundReleased() bool { return guard.state.Domain.Round <= guard.lastRound }

// saveReleaseLocked stops the validator if it cannot replace a usable record, which therefore stays current. Deleting
// that record would cost the shares and shards at the next start. Without a usable record, the validator continues.
func (guard *releaseGuard) saveReleaseLocked(number uint64, closure wire.Digest) (isSaved bool) {
	err := guard.ReleaseStore.SaveRelease(number, closure)
	guard.Tasks.RecordResult(host.TaskReleaseRecord, err)
	isSaved = err == nil
	if !isSaved {
		_, _, loadErr := guard.ReleaseStore.LoadRelease()
		if errors.Is(loadErr, fs.ErrNotExist) {
			guard.Logger.Warn("cannot record the release of shares, so a restart may cost the share key", "error", err)
			// A power loss could return a damaged record to its earlier content.
			err = guard.ReleaseStore.DeleteRelease()
		}
	}
	if err != nil {
		panic(&store.Failure{
			Operation: "update the record of released shares, for which the validator directory must be writable",
			Cause:     err,
		})
	}
	guard.savedRound = number
	return isSaved
}
