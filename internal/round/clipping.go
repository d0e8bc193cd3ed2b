package round

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire/canonical"
)

var errLimitsTooSmall = errors.New("the limits were too small for most updates, so the next round has larger ones")

// repeatRound aborts a round for which decideNormLevels has raised the limits.
func (state *State) repeatRound() {
	state.endRound(auditlog.RoundResult{
		Outcome: auditlog.OutcomeAborted, AbortReason: canonical.FormatError(errLimitsTooSmall),
		ModelDigest: state.StudyState.Model, IsRepeated: true,
	})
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
