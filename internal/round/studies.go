package round

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// carryStudies gives next, which has its membership, the state of each study. It shares those that have not changed,
// so that the cost of a round does not grow with their manifests and models.
func (state *State) carryStudies(next *Snapshot, transition *governance.Transition) {
	previous := &state.Snapshot.Membership
	next.StudyState = state.Snapshot.StudyState
	next.StudyStates = make([]*wire.Immutable[StudyState], len(next.Membership.Studies))
	copy(next.StudyStates, state.Snapshot.StudyStates)
	isChanged := transition.Membership != previous
	isEnrollmentChanged := isChanged && (!slices.Equal(previous.Hospitals, next.Membership.Hospitals) ||
		!slices.Equal(previous.Workstations, next.Membership.Workstations))
	mayTasksChange := isEnrollmentChanged || state.Snapshot.IsHalted || next.IsHalted
	for id := range membership.StudyID(1 + len(next.StudyStates)) {
		isEdited := isChanged &&
			(id == 0 || int(id) > len(previous.Studies) || previous.Studies[id-1] != next.Membership.Studies[id-1])
		switch study := next.Membership.GetStudy(id); {
		case study == nil && isEdited:
			next.StudyStates[id-1] = wire.NewImmutable(StudyState{})
			state.appendEntry(auditlog.Study{
				Header: state.newHeader(auditlog.TypeStudy), Study: id, IsEnded: true, IsDeleted: true,
			})
		case study == nil:
		case isEdited, id == state.Study.GetID(), state.isAwaited(id), state.mayEndQuery(next, study),
			mayTasksChange && !study.IsEnded, state.hasInvestigationFailed(id), state.hasJoinTimedOut(id),
			next.needsLowerCollusionLimit(study):
			state.carryStudy(next, id, transition.Replacements[id])
		}
	}
}

// carryStudy gives study id in next the result of the ended round, if that was its own, and then the decisions.
func (state *State) carryStudy(next *Snapshot, id membership.StudyID, replacement *governance.Change) {
	view := StudyView{next.Membership.SelectStudy(id), &StudyState{}}
	previous, isKnown := state.Snapshot.GetStudy(id)
	if isKnown {
		*view.StudyState = *previous.StudyState
		view.IsAfterFailure = view.IsAfterFailure || state.hasInvestigationFailed(id)
		if id == state.Study.GetID() {
			state.advanceStudy(view.StudyState)
		}
		state.applyModelChanges(view, &previous.Membership.Settings, replacement)
		next.pruneArtifacts(view)
	} else {
		first := newRetainedModel(state.Domain.Round, replacement.Model, view.Membership, state.UnixMillis)
		view.Model = first.Digest
		view.Models = []protocol.RetainedModel{first}
	}
	state.updateJoinDue(next, view, !isKnown)
	state.updateStudyRecord(next, view)
	view.Membership = next.Membership.SelectStudy(id)
	if study := &view.Membership.Study; !isKnown || study.TermsDigest != previous.Membership.TermsDigest ||
		study.IsEnded != previous.Membership.IsEnded {
		state.appendEntry(auditlog.Study{
			Header: state.newHeader(auditlog.TypeStudy), Study: id, Terms: study.Terms, TermsDigest: study.TermsDigest,
			ModelDigest: view.Model, IsEnded: study.IsEnded, EndReason: study.EndReason,
		})
	}
	if view.Membership.IsEnded {
		view.JoinDue = DueTime{}
		view.Schedule.WorkstationDue = DueTime{}
		view.PrepaidRhos = nil
	}
	if next.isScheduled() || view.Task.Digest != (wire.Digest{}) {
		state.scheduleStudy(view, next.IsHalted)
	}
	if id == 0 {
		next.StudyState = *view.StudyState
	} else {
		next.StudyStates[id-1] = wire.NewImmutable(*view.StudyState)
	}
}

// advanceStudy gives next, a copy of the state of the round's study, the round's result.
func (state *State) advanceStudy(next *StudyState) {
	state.advanceModel(next)
	state.freezeWeights(next)
	state.chargeBudget(next)
	outcome := state.Result.Outcome
	next.IsAfterFailure = outcome == auditlog.OutcomeFailed || outcome == auditlog.OutcomeAborted && next.IsAfterFailure
}

// updateStudyRecord stores in the membership of next what follows from the study's state without a vote.
func (state *State) updateStudyRecord(next *Snapshot, view StudyView) {
	stored := next.Membership.GetStudy(view.Membership.GetID())
	study := *stored
	study.IsBudgetExhausted = view.isBudgetExhausted()
	if reason := state.findEndReason(next, view); reason != "" {
		study.IsEnded = true
		study.EndReason = reason
	}
	if terms := study.Terms; terms != nil && terms.RoundLimit != 0 && view.ReleaseCount >= terms.RoundLimit {
		study.IsEnded = true
	}
	hadRoster := study.GetID() == state.Study.GetID() && state.Roster != nil
	if hadRoster && study.GetQuery() != nil && study.Settings.IsDifferential() && next.IsBeforeProtocol6() {
		// From protocol 6 on, findEndReason ends the query only if a workstation has paid for the round.
		study.IsEnded = true
	}
	if hadRoster && state.Result.IsSkipped() && !state.Roster.HasTwoLayers() {
		// Nobody can name the source of this aggregate, so all later rounds of the study carry evidence.
		study.Settings.MaskLayerCount = escrow.MaxMaskLayerCount
	}
	if next.needsLowerCollusionLimit(&study) {
		governance.LowerCollusionLimit(&study, &next.Membership, next.Domain.Ledger)
	}
	if study.IsBudgetExhausted != stored.IsBudgetExhausted || study.IsEnded != stored.IsEnded ||
		study.Settings != stored.Settings || study.Terms != stored.Terms {
		next.Membership.PutStudy(study)
	}
}

// needsLowerCollusionLimit also holds for the snapshot that the upgrade to protocol 6 builds, so no round of that
// protocol has a collusion limit above f.
func (snapshot *Snapshot) needsLowerCollusionLimit(study *membership.Study) bool {
	return !snapshot.IsBeforeProtocol6() && governance.ExceedsFaultLimit(study, &snapshot.Membership)
}
