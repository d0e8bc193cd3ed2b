package agent

// A task's number does not identify an update: the agent may offer a task again, and several trainers may fetch it.
// This file gives each request the outcome of its own update.

import (
	"errors"
	"hash/maphash"
	"io/fs"
	"slices"

	"tavora.example/fedledger/workstation"
)

// maxOfferCount bounds the remembered offers. A request about an older task gets the record of its round.
const maxOfferCount = 1024

// updateSeed makes a hash of an update meaningless outside this process.
var updateSeed = maphash.MakeSeed()

// offerState is what outlasts an assignment.
type offerState struct {
	number    uint64
	isFetched bool
	// updateHash is that of the accepted update, if hasUpdate.
	hasUpdate  bool
	updateHash uint64
	// use is nil until the outcome is reported.
	use *resultUse
}

// addOffer needs the mutex.
func (trainer *socketTrainer) addOffer(added *offerState) {
	trainer.offers = append(trainer.offers[max(0, len(trainer.offers)+1-maxOfferCount):], added)
}

// findOffer needs the mutex. It returns the latest offer of the task with number, or nil.
func (trainer *socketTrainer) findOffer(number uint64) *offerState {
	for _, offered := range slices.Backward(trainer.offers) {
		if offered.number == number {
			return offered
		}
	}
	return nil
}

func (trainer *socketTrainer) reportOutcome(use resultUse) {
	trainer.changeState(func() {
		if offered := trainer.findOffer(use.task); offered != nil && offered.use == nil {
			offered.use = &use
		}
	})
}

// loadOutcome returns the answer to a result for the task with number. offered is its reported offer, or zero.
func (directory Directory) loadOutcome(number uint64, offered offerState) (record *Record, err error) {
	use := offered.use
	switch {
	case use == nil || !offered.isFetched && !use.isSubmitted:
		// The trainer has its task from an earlier process, and may be repeating the update that it gave to that one.
		record, err = directory.loadTaskRecord(number)
	case use.round == 0:
		return newLocalRecord(number, OutcomeAbsent,
			"the task was withdrawn before a round took its result: "+use.withdrawal.Error()), nil
	default:
		record, err = directory.loadRecord(use.round, nil)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return newLocalRecord(number, OutcomeAbsent, "the agent has not checked in for this round"), nil
	case err != nil || !offered.isFetched || offered.hasUpdate && use.isSubmitted:
	case record.Outcome == workstation.OutcomeFinalized:
		return newLocalRecord(number, workstation.OutcomeRefused, "the round has credited another update"), nil
	case record.Outcome == workstation.OutcomeUnknown:
		return newLocalRecord(number, OutcomeAbsent, "the agent has not submitted this update"), nil
	}
	return record, err
}

// newLocalRecord returns the answer for an update that no round has taken.
func newLocalRecord(number uint64, outcome workstation.Outcome, reason string) *Record {
	return &Record{Version: recordVersion, Round: number, Outcome: outcome, Reason: reason}
}
