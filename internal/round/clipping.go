package round

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire/canonical"
)

var (
	errLimitsTooSmall   = errors.New("the limits were too small for most updates, so the next round has larger ones")
	errEncodingUnsuited = errors.New("the limits or digits did not fit the updates, so the next round has the " +
		"reported ones")
)

// repeatRound aborts a round for which decideNormLevels has changed the encoding.
func (state *State) repeatRound() {
	reason := errEncodingUnsuited
	if state.Snapshot.IsBeforeProtocol6() {
		reason = errLimitsTooSmall
	}
	state.endRound(auditlog.RoundResult{
		Outcome: auditlog.OutcomeAborted, AbortReason: canonical.FormatError(reason),
		ModelDigest: state.StudyState.Model, IsRepeated: true,
	})
}

// isRepeatedBy reports whether next is the ended round's study, and its next round takes the same updates.
func (state *State) isRepeatedBy(next StudyView) bool {
	// A new model or a rollback resets RepetitionCount, which is 0 before protocol 6.
	return state.Result.IsRepeated && next.Membership.GetID() == state.Study.GetID() && next.RepetitionCount > 0 &&
		!next.Membership.Settings.IsDifferential() && next.Membership.TermsDigest == state.Study.TermsDigest
}

// getAdjustedWeight returns auditlog.Contribution.Weight for workstation, which is on the roster.
func (state *State) getAdjustedWeight(workstation uint32) uint32 {
	if state.Snapshot.IsBeforeProtocol5() {
		return 0
	}
	weight := uint32(state.Roster.GetMemberWeight(state.Roster.positions[workstation]).SampleCount)
	if weight == state.CheckIns[workstation].SampleCount {
		return 0
	}
	return weight
}

// countAdjustments counts the credited updates that do not enter the mean as in plain federated averaging.
func (state *State) countAdjustments(result *auditlog.RoundResult) {
	for _, batch := range state.Batches {
		manifest := &batch.Certificate.Manifest
		for index, member := range manifest.Commitment.Members {
			result.AddContribution(&auditlog.Contribution{
				SampleCount: state.CheckIns[member.Workstation].SampleCount,
				Weight:      state.getAdjustedWeight(member.Workstation),
				IsClipped:   manifest.ClippedMembers.IsSet(index),
			})
		}
	}
}
