package round

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// GetOverview returns the overview of study id for hospital or, if proposalID concerns a study, that of this study.
// It returns nil if study id does not exist.
func (state *State) GetOverview(hospital string, id membership.StudyID, proposalID uint64) *governance.Overview {
	proposal := governance.FindProposal(state.Governance.ListOpenProposals(), proposalID)
	if proposal != nil && state.Membership.GetStudy(proposal.Change.Study) != nil {
		id = proposal.Change.Study
	}
	view, isFound := state.Snapshot.GetStudy(id)
	if !isFound {
		return nil
	}
	overview := state.Governance.GetOverview(hospital, id, proposalID)
	overview.Epoch = state.Domain.Epoch
	overview.Model = view.Model
	overview.SpentRho = view.SpentRho
	overview.AbortedRho = view.AbortedRho
	overview.PrepaidRho = view.getMaxPrepaidRho()
	overview.EnrolledCounts = view.Membership.CountEnrolledWorkstations()
	for _, view := range state.Snapshot.ListStudies() {
		// A hospital sees its consent at once, although that takes effect in the next round.
		view.Membership = state.Governance.GetNextMembership().SelectStudy(view.Membership.GetID())
		overview.Studies = append(overview.Studies, view.Summarize(hospital))
	}
	return overview
}

// Summarize describes the study to hospital.
func (view StudyView) Summarize(hospital string) governance.StudySummary {
	summary := governance.NewStudySummary(view.Membership, hospital)
	summary.ReleaseCount = view.ReleaseCount
	summary.IsAborting = view.Schedule.Backoff > 0
	summary.Model = view.Model
	summary.Budget = view.Membership.Settings.GetBudget(view.SpentRho)
	summary.Uncharged = view.GetUncharged(&view.Membership.Settings)
	summary.Reason = view.Membership.EndReason
	summary.LacksAnswer = summary.IsQuery && view.Membership.IsEnded && !view.HasTrainedModel()
	if summary.State == governance.StudyOutOfBudget {
		summary.Reason = view.Membership.DescribeExhaustedBudget()
	}
	if summary.State == governance.StudyActive && view.Task.Number == 0 && view.Task.Digest != (wire.Digest{}) {
		summary.State = governance.StudyWaiting
	}
	if due := view.Schedule.Due; view.Task.Number != 0 {
		summary.DueUnixMillis = due.SinceUnixMillis + time.Duration(due.Delay).Milliseconds()
	}
	return summary
}

// HasTrainedModel reports whether the study retains the result of a round. For a query, that is its answer.
func (view StudyView) HasTrainedModel() bool {
	return slices.ContainsFunc(view.Models, func(retained protocol.RetainedModel) bool { return retained.IsTrained })
}
