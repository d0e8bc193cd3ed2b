package round

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// ListStudyRecords describes to hospital, in order of ID, each study that has not ended and the maxEndedCount latest
// others.
func (snapshot *Snapshot) ListStudyRecords(hospital string, maxEndedCount int) (records []protocol.StudyRecord) {
	for _, view := range slices.Backward(snapshot.ListStudies()) {
		members := view.Membership
		if members.IsEnded {
			if maxEndedCount--; maxEndedCount < 0 {
				continue
			}
		}
		records = append(records, protocol.StudyRecord{
			StudySummary: view.Summarize(hospital), LastRound: view.Schedule.PreviousRound,
			Delta: members.Settings.GetDelta(), Metrics: members.Settings.Metrics, Evaluation: view.Evaluation,
			PrivacyObstacle: members.DescribePrivacyObstacle(hospital),
			Replacements:    snapshot.listReplacements(members.GetID(), view.Models),
		})
	}
	slices.Reverse(records)
	return records
}

// listReplacements reads the models of study id, among which a replaced one and its successor stay for good.
func (snapshot *Snapshot) listReplacements(
	id membership.StudyID, models []protocol.RetainedModel,
) (replacements []protocol.ModelReplacement) {
	for index := len(models) - 1; index > 0 && len(replacements) < protocol.MaxReplacementCount; index-- {
		if models[index-1].IsReplaced {
			replacements = append(replacements, snapshot.describeReplacement(id, models[:index], &models[index]))
		}
	}
	slices.Reverse(replacements)
	return replacements
}

// describeReplacement prefers the proposal, because several earlier models may have the digest of added. A lead's
// rollback has none, and only the latest proposals are kept.
func (snapshot *Snapshot) describeReplacement(
	id membership.StudyID, earlier []protocol.RetainedModel, added *protocol.RetainedModel,
) protocol.ModelReplacement {
	replacement := protocol.ModelReplacement{Round: added.Round}
	for _, proposal := range snapshot.Governance.Closed {
		change := &proposal.Change
		if proposal.Round == added.Round && proposal.Outcome == auditlog.OutcomeApplied && change.ReplacesModel() &&
			change.Study == id {
			replacement.IsRollback = change.Kind == governance.RollBack
			replacement.RestoredRound = change.Round
			return replacement
		}
	}
	for _, target := range earlier {
		if target.IsRestored && target.Digest == added.Digest && target.AppliedRoundCount == added.AppliedRoundCount {
			replacement.IsRollback = true
			replacement.RestoredRound = target.Round
		}
	}
	return replacement
}
