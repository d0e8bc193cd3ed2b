package round

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/membership"
)

// joinTimeout is how long a query with noise waits for each participant to join or decline, because it has only one
// release. An exact query needs them all, and waits that long for the return of one that has left.
const joinTimeout = membership.Duration(7 * 24 * time.Hour)

// getWorkstationTimeout returns how long it then waits for the other workstations, once each hospital has had a
// check-in. A hospital may have some that never serve the query.
func getWorkstationTimeout(settings *membership.Settings) membership.Duration {
	const attemptCount = 3
	return attemptCount * (settings.TrainingTime + settings.CheckInTimeout)
}

// findAbsentHospital returns a hospital that takes part in the round but has no check-in, or "".
func (state *State) findAbsentHospital() string {
	for index, count := range state.Directory.GetEligibleCounts() {
		name := state.Membership.Hospitals[index].Name
		if count > 0 && state.completedCounts[index] == 0 && !state.isExcluded(name) {
			return name
		}
	}
	return ""
}

// checkQueryAttendance keeps a query with noise from spending its only release while agents are still being started.
// An abort before the roster costs no budget.
func (state *State) checkQueryAttendance() error {
	study := state.StudyState
	if study.JoinDue.GetRemaining(state.UnixMillis) == 0 || !state.Study.Settings.IsDifferential() ||
		state.Snapshot.IsBeforeProtocol6() {
		return nil
	}
	if name := state.findAbsentHospital(); name != "" {
		return fmt.Errorf("hospital %q has joined, but none of its workstations has checked in; the query waits until "+
			"one does or the hospital leaves, for up to 7 days from its creation", name)
	}
	due := study.Schedule.WorkstationDue
	if due != (DueTime{}) && state.UnixMillis >= due.SinceUnixMillis && due.GetRemaining(state.UnixMillis) == 0 {
		return nil
	}
	for id, workstation := range state.Membership.Workstations {
		if state.Directory.GetEligibleHospital(uint32(id)) >= 0 && state.CheckIns[uint32(id)] == nil &&
			!state.isExcluded(workstation.Hospital) {
			return fmt.Errorf("workstation %q has not checked in; the query waits up to %v for all that have joined",
				workstation.Name, getWorkstationTimeout(&state.Study.Settings))
		}
	}
	return nil
}

// updateJoinDue starts the timeout of a new query, and clears one that is over. An exact query had none before
// protocol 6, so its timeout starts with the upgrade.
func (state *State) updateJoinDue(next *Snapshot, view StudyView, isNew bool) {
	study := &view.Membership.Study
	startsTimeout := isNew
	if state.Snapshot.IsBeforeProtocol6() && !study.Settings.IsDifferential() {
		startsTimeout = !next.IsBeforeProtocol6() && !study.IsEnded
	}
	if startsTimeout && study.GetQuery() != nil {
		view.JoinDue = DueTime{state.UnixMillis, joinTimeout}
	}
	if !state.Snapshot.IsBeforeProtocol6() {
		// A correction of the agreed time restarts the wait, whose early end could not be undone.
		view.JoinDue.SinceUnixMillis = min(view.JoinDue.SinceUnixMillis, state.UnixMillis)
		state.updateStoppedWait(next, view)
		due := &view.Schedule.WorkstationDue
		due.SinceUnixMillis = min(due.SinceUnixMillis, state.UnixMillis)
		if study.GetID() == state.Study.GetID() && *due == (DueTime{}) && len(state.CheckIns) > 0 &&
			state.Roster == nil && state.findAbsentHospital() == "" {
			*due = DueTime{state.UnixMillis, getWorkstationTimeout(&study.Settings)}
		}
	}
	if view.JoinDue.GetRemaining(state.UnixMillis) == 0 {
		view.JoinDue = DueTime{}
		view.Schedule.WorkstationDue = DueTime{}
	}
}

// isWaitStopped reports whether the timeouts of query id do not run. Nobody can join in a halt, and no agent can check
// in then or in a pause.
func (snapshot *Snapshot) isWaitStopped(id membership.StudyID) bool {
	study := snapshot.Membership.GetStudy(id)
	return !snapshot.IsBeforeProtocol6() && study != nil &&
		(snapshot.IsHalted || study.IsPaused || study.IsPausedByLead)
}

// updateStoppedWait keeps the remaining time in JoinDue.Delay while the wait is stopped.
func (state *State) updateStoppedWait(next *Snapshot, view StudyView) {
	id := view.Membership.GetID()
	switch {
	case view.JoinDue == DueTime{}:
	case state.Snapshot.isWaitStopped(id):
		view.JoinDue.SinceUnixMillis = state.UnixMillis
		view.Schedule.WorkstationDue = DueTime{}
	case next.isWaitStopped(id):
		view.JoinDue = DueTime{state.UnixMillis, membership.Duration(view.JoinDue.GetRemaining(state.UnixMillis))}
	}
}

// hasJoinTimedOut reports whether study id, which the round's snapshot has, stops waiting at the end of the round.
func (state *State) hasJoinTimedOut(id membership.StudyID) bool {
	if id == 0 || state.Snapshot.isWaitStopped(id) {
		return false
	}
	due := state.Snapshot.StudyStates[id-1].Get().JoinDue
	return due != DueTime{} && due.GetRemaining(state.UnixMillis) == 0
}

// findJoinDeadline returns Context.JoinDeadline.
func (snapshot *Snapshot) findJoinDeadline() (earliest time.Time) {
	for index, study := range snapshot.StudyStates {
		due := study.Get().JoinDue
		deadline := time.UnixMilli(due.SinceUnixMillis).Add(time.Duration(due.Delay))
		isRunning := due != (DueTime{}) && !snapshot.isWaitStopped(membership.StudyID(index+1))
		if isRunning && (earliest.IsZero() || deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}
