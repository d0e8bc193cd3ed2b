package round

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// ErrEndedForChange is the abort reason of an idle round that ends so that a change can take effect.
var ErrEndedForChange = errors.New("no workstation had checked in, so the round ended early to apply a governance " +
	"change")

// errEndedForDeparture is the abort reason of a round that has only served an investigation, for which the removal or
// replacement of a validator was deferred.
var errEndedForDeparture = errors.New("the investigation of the previous round was over, so the round ended early to " +
	"apply a governance change")

// errPostponedForChange replaces ErrEndedForChange in a round with a training time that has check-ins.
var errPostponedForChange = errors.New("the task and its trained updates stay valid, but the check-ins are repeated, " +
	"because the round ended early to apply a governance change")

// errEndedForUpgrade is the abort reason of a round that had no roster when a later protocol started, or that only
// dates the proposals that were approved by then.
var errEndedForUpgrade = errors.New("the round ended before its roster, because the validators were upgraded")

// HasEndedForChange reports whether abortReason is that of a round that ended before its roster to apply a change.
func HasEndedForChange(abortReason string) bool {
	return abortReason == ErrEndedForChange.Error() || abortReason == errEndedForDeparture.Error() ||
		abortReason == errHaltEnded.Error() || abortReason == errPostponedForChange.Error() ||
		abortReason == errEndedForUpgrade.Error()
}

func (state *State) abortForChange() {
	if len(state.CheckIns) > 0 {
		state.abortRound(errPostponedForChange)
		return
	}
	state.abortRound(ErrEndedForChange)
}

// abortForDeferredChange ends a round that follows an investigated round or an upgrade.
func (state *State) abortForDeferredChange() {
	if state.Snapshot.Investigation == nil {
		state.abortRound(errEndedForUpgrade)
		return
	}
	state.abortRound(errEndedForDeparture)
}

// getMaxArtifactBytes returns the size of a model or an aggregate of members, whichever is larger.
func getMaxArtifactBytes(members *membership.Membership) int {
	return max(members.Manifest.GetFileSize(), 4*members.Settings.GetUpdateLength(&members.Manifest))
}

// CanEndForChange reports whether idle notices count. The first check-in voids them, so a round that has a roster had
// its whole check_in_timeout. A round with a training time can open long before it is due, and its task outlasts it.
func (state *State) CanEndForChange() bool {
	return len(state.CheckIns) == 0 || state.Roster == nil && state.Study.Settings.TrainingTime > 0
}

func (state *State) executeGovernance(payload *protocol.Payload) {
	hospital := payload.Author.GetGateway().GetHospital()
	submission := decodeValidated[governance.Submission](payload)
	for _, entry := range state.Governance.ExecuteSubmission(hospital, submission) {
		state.appendEntry(entry)
	}
	if submission.Action.Consent != nil && state.Roster == nil {
		state.recordDeparture(state.Membership.Hospitals[hospital].Name)
	}
}

// applyGovernance gives next the membership that follows the ended round, and logs the changes.
func (state *State) applyGovernance(next *Snapshot) *governance.Transition {
	state.Governance.SuspendHospitals(state.ListGuiltyHospitals())
	// A validator that left now could not release its shares for the investigation, which may need them.
	if state.nextSubject != nil {
		state.Governance.DeferDepartures()
	}
	if mayHaveReleased(state.Result) {
		state.Governance.RecordRelease()
	}
	transition := state.Governance.FinishRound(state.UnixMillis, len(state.CheckIns) == 0)
	next.Membership, next.Governance = *transition.Membership, transition.State
	next.HasDeferredDeparture = transition.HasDeferredDeparture
	next.IsHalted = transition.IsHalted
	for _, entry := range transition.Entries {
		state.appendEntry(entry)
	}
	return transition
}

// startEpoch appends the last entry of the ended round.
func (state *State) startEpoch(next *Snapshot, departed []auditlog.EpochValidator) {
	next.Domain.Epoch++
	next.Departed = departed
	state.appendEntry(auditlog.Epoch{
		Header: state.newHeader(auditlog.TypeEpoch), Epoch: next.Domain.Epoch,
		Validators: auditlog.ListEpochValidators(next.Membership.Hospitals),
	})
}
