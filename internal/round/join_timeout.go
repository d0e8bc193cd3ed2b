package round

import (
	"time"

	"tavora.example/fedledger/internal/membership"
)

// joinTimeout is how long a query with noise waits for each participant to join or decline, because it has only one
// release. An exact query needs them all.
const joinTimeout = membership.Duration(7 * 24 * time.Hour)

// updateJoinDue starts the timeout of a new query, and clears one that is over.
func (state *State) updateJoinDue(view StudyView, isNew bool) {
	study := &view.Membership.Study
	if isNew && study.GetQuery() != nil && study.Settings.IsDifferential() {
		view.JoinDue = DueTime{state.UnixMillis, joinTimeout}
	}
	if study.IsEnded || view.JoinDue.GetRemaining(state.UnixMillis) == 0 {
		view.JoinDue = DueTime{}
	}
}

// hasJoinTimedOut reports whether study id, which the round's snapshot has, stops waiting at the end of the round.
func (state *State) hasJoinTimedOut(id membership.StudyID) bool {
	if id == 0 {
		return false
	}
	due := state.Snapshot.StudyStates[id-1].Get().JoinDue
	return due != DueTime{} && due.GetRemaining(state.UnixMillis) == 0
}

// findJoinDeadline returns Context.JoinDeadline.
func (snapshot *Snapshot) findJoinDeadline() time.Time {
	// All have the same timeout, so the first by ID is the earliest.
	for _, study := range snapshot.StudyStates {
		if due := study.Get().JoinDue; due != (DueTime{}) {
			return time.UnixMilli(due.SinceUnixMillis).Add(time.Duration(due.Delay))
		}
	}
	return time.Time{}
}
