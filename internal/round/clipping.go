package round

import "tavora.example/fedledger/internal/auditlog"

// countAdjustments counts the credited updates that do not enter the mean as in plain federated averaging.
func (state *State) countAdjustments(result *auditlog.RoundResult) {
	if state.Snapshot.IsBeforeProtocol5() {
		return
	}
	for _, batch := range state.Batches {
		manifest := &batch.Certificate.Manifest
		for index, member := range manifest.Commitment.Members {
			position := state.Roster.positions[member.Workstation]
			sampleCount := uint64(state.Roster.CheckIns[position].SampleCount)
			if weight := state.Roster.GetMemberWeight(position).SampleCount; weight < sampleCount {
				result.WeightCappedCount++
			} else if weight > sampleCount {
				result.WeightRaisedCount++
			}
			if manifest.ClippedMembers.IsSet(index) {
				result.ClippedCount++
			}
		}
	}
}
