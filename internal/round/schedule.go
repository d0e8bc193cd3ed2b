package round

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// A study's backoff is check_in_timeout after its first aborted round, and each further one multiplies it.
const (
	backoffFactor = 4
	MaxBackoff    = membership.Duration(time.Hour)
)

// repetitionDelay replaces the training time of a repeated round, whose workstations hold their updates.
const repetitionDelay = membership.Duration(time.Millisecond)

// DueTime is Delay after the agreed time SinceUnixMillis.
type DueTime struct {
	SinceUnixMillis int64
	Delay           membership.Duration
}

// GetRemaining returns the time from the agreed time unixMillis until due, or 0. It is also 0 if the agreed time has
// moved back, so that a time that was wrong delays nothing.
func (due DueTime) GetRemaining(unixMillis int64) time.Duration {
	elapsedMillis := unixMillis - due.SinceUnixMillis
	if elapsedMillis < 0 || elapsedMillis >= time.Duration(due.Delay).Milliseconds() {
		return 0
	}
	return time.Duration(due.Delay) - time.Duration(elapsedMillis)*time.Millisecond
}

// Schedule decides when a study that has a task gets its next round.
type Schedule struct {
	// PreviousRound is the study's last round, or 0.
	PreviousRound uint64 `cbor:",omitempty"`
	// Due is that of the task, delayed by Backoff or by round_period.
	Due DueTime `cbor:",omitzero"`
	// Backoff is 0 unless the last round that had its whole check_in_timeout aborted for lack of workstations.
	Backoff membership.Duration `cbor:",omitempty"`
	// IsBackedOff is set while Due includes Backoff.
	IsBackedOff bool `cbor:",omitempty"`
	// IdleRoundCount counts the study's latest rounds that had no check-in or ended for a change.
	IdleRoundCount uint64 `cbor:",omitempty"`
	// WorkstationDue is zero until each hospital of a query has had a check-in in one round.
	WorkstationDue DueTime `cbor:",omitzero"`
}

func (snapshot *Snapshot) isScheduled() bool {
	return len(snapshot.Membership.Studies) > 0 || snapshot.Membership.Settings.TrainingTime > 0
}

// scheduleStudy updates the task and the schedule of view, which has the decisions of the ended round.
func (state *State) scheduleStudy(view StudyView, isHalted bool) {
	isOwnRound := view.Membership.GetID() == state.Study.GetID()
	settings := &view.Membership.Settings
	// No workstation has masked an update in a round that ended for a change, so its result stays valid.
	isUsedUp := isOwnRound && !HasEndedForChange(state.Result.AbortReason)
	schedule := &view.Schedule
	if isOwnRound {
		schedule.PreviousRound = state.Domain.Round
		schedule.IdleRoundCount++
		if len(state.CheckIns) > 0 && isUsedUp {
			schedule.IdleRoundCount = 0
		}
	}
	previousDigest := view.Task.Digest
	state.updateTask(view, isUsedUp, isHalted)
	isTaskChanged := view.Task.Digest != previousDigest && !state.hasOnlyRepeatedConsents(view)
	if isOwnRound && !isUsedUp && settings.TrainingTime == 0 {
		// The trainers' runs have ended with the round, and they wait for a higher number. That alone ends no backoff.
		state.updateTask(view, true, isHalted)
	}
	if view.Task.Digest != previousDigest {
		state.logTask(view)
	}
	trainingDelay := view.Task.Due.GetRemaining(state.UnixMillis)
	periodDelay := computePeriodDelay(settings, state.UnixMillis)
	switch {
	case isOwnRound && !state.wasPreempted():
		schedule.Backoff = state.computeBackoff()
		delay := membership.Duration(max(trainingDelay, periodDelay)) + schedule.Backoff
		schedule.Due = DueTime{state.UnixMillis, delay}
		schedule.IsBackedOff = schedule.Backoff > 0
	case isTaskChanged, state.isAwaited(view.Membership.GetID()):
		schedule.IsBackedOff = false
		// The change may have removed the cause of the backoff. If not, the next abort continues it.
		delay := max(trainingDelay, min(periodDelay, schedule.Due.GetRemaining(state.UnixMillis)))
		schedule.Due = DueTime{state.UnixMillis, membership.Duration(delay)}
	}
}

// hasOnlyRepeatedConsents reports whether the task of view differs from the round's only in the signatures of consents
// and acceptances. It is false before protocol 6.
func (state *State) hasOnlyRepeatedConsents(view StudyView) bool {
	previous, isKnown := state.Snapshot.GetStudy(view.Membership.GetID())
	ledger := state.Domain.Ledger
	return isKnown && !state.Snapshot.IsBeforeProtocol6() &&
		previous.computeUnsignedDigest(ledger) == view.computeUnsignedDigest(ledger)
}

func (state *State) recordAwaitedStudies(author identity.ValidatorIndex, studies []membership.StudyID) {
	for _, id := range studies {
		if !slices.Contains(state.awaiting[id], author) {
			state.awaiting[id] = append(state.awaiting[id], author)
		}
	}
}

// isAwaited reports whether f+1 validators, and so an honest one, have asked to end the backoff of study id.
func (state *State) isAwaited(id membership.StudyID) bool {
	return len(state.awaiting[id]) >= state.Committee.GetThreshold()
}

// wasPreempted reports whether the round has ended for a change before its workstations had their time to check in.
func (state *State) wasPreempted() bool {
	opened := state.Snapshot.UnixMillis
	window := state.StudyState.Schedule.Due.GetRemaining(opened) + time.Duration(state.Study.Settings.CheckInTimeout)
	return state.Snapshot.HasDeferredDeparture || state.Snapshot.IsHalted ||
		HasEndedForChange(state.Result.AbortReason) && state.UnixMillis-opened < window.Milliseconds()
}

func (state *State) computeBackoff() membership.Duration {
	wasPaused := state.Study.IsPaused && !state.Snapshot.IsBeforeProtocol6()
	if state.Result.Outcome != auditlog.OutcomeAborted || state.Result.IsRepeated || wasPaused {
		return 0
	}
	return min(MaxBackoff, max(state.Study.Settings.CheckInTimeout, backoffFactor*state.StudyState.Schedule.Backoff))
}

// computePeriodDelay returns the time until a round must open so that its uploads end with a round_period. Other
// studies run until then.
func computePeriodDelay(settings *membership.Settings, unixMillis int64) time.Duration {
	periodMillis := time.Duration(settings.RoundPeriod).Milliseconds()
	if periodMillis == 0 {
		return 0
	}
	closeMillis := unixMillis + time.Duration(settings.CheckInTimeout+settings.SubmitTimeout).Milliseconds()
	return time.Duration(periodMillis-closeMillis%periodMillis) * time.Millisecond
}

// selectOpenStudy takes the first due study after last, in cyclic order of ID, or else the one that is due first. If no
// study has a task, study 0 waits for a change.
//
// A query's round ends as soon as all its workstations have checked in, so it precedes each study whose last round had
// no check-in, until that study's backoff is over.
func (snapshot *Snapshot) selectOpenStudy(last membership.StudyID) {
	minRemaining := time.Duration(math.MaxInt64)
	taskCount := 0
	skipsIdleStudies := snapshot.hasWaitingQuery()
	idCount := membership.StudyID(1 + len(snapshot.StudyStates))
	for offset := range idCount {
		id := (last + 1 + offset) % idCount
		study := &snapshot.StudyState
		if id != 0 {
			study = snapshot.StudyStates[id-1].Get()
		}
		if study.Task.Number == 0 {
			continue
		}
		remaining := study.Schedule.Due.GetRemaining(snapshot.UnixMillis)
		isIdle := remaining > 0 && study.Schedule.IsBackedOff && study.Schedule.IdleRoundCount > 0
		if remaining < minRemaining && (!isIdle || !skipsIdleStudies) {
			snapshot.OpenStudy = id
			minRemaining = remaining
		}
		taskCount++
	}
	snapshot.IsContended = taskCount > 1
}

// hasWaitingQuery reports whether a query has a task and no backoff. It is false before protocol 6.
func (snapshot *Snapshot) hasWaitingQuery() bool {
	for index, stored := range snapshot.StudyStates {
		study := stored.Get()
		if study.Task.Number != 0 && !study.Schedule.IsBackedOff &&
			snapshot.Membership.Studies[index].Get().GetQuery() != nil {
			return !snapshot.IsBeforeProtocol6()
		}
	}
	return false
}

// CheckInStart tells when the check_in_timeout of a round starts to run. Its times count from the opening.
type CheckInStart struct {
	// The timeout starts with the first check-in, but not before Earliest.
	Earliest time.Duration
	// With HasLatest it starts at Latest even without a check-in.
	Latest    time.Duration
	HasLatest bool
}

// GetCheckInStart is zero in a ledger that has neither a second study nor a training time.
func (context *Context) GetCheckInStart() CheckInStart {
	study, now := context.StudyState, context.Snapshot.UnixMillis
	return CheckInStart{
		Earliest:  study.Task.Due.GetRemaining(now),
		Latest:    max(study.Task.Due.GetRemaining(now), study.Schedule.Due.GetRemaining(now)),
		HasLatest: context.Snapshot.IsContended || study.Task.Due.Delay > 0,
	}
}
