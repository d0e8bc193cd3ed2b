package gateway

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/model"
)

// normReports holds the levels that the workstations of the gateway's own hospital have sent in this round. Each of
// their batches states the median of all so far, which shows less of one workstation than that of its submissions
// would.
type normReports map[uint32]model.NormReport

// recordNormLevels ignores other hospitals' workstations, or those of a faulty hospital could outweigh the own ones.
func (gateway *Gateway) recordNormLevels(workstation uint32, levels model.NormLevels, formats model.TensorFormats) {
	position, isFound := gateway.Roster.FindPosition(workstation)
	if !isFound || len(levels) == 0 || levels.Validate() != nil || formats.Validate() != nil {
		return
	}
	if gateway.Roster.Members[position].Hospital == gateway.Hospital {
		if gateway.bundles.normReports == nil {
			gateway.bundles.normReports = normReports{}
		}
		weight := gateway.Roster.GetMemberWeight(position)
		gateway.bundles.normReports[workstation] = model.NormReport{
			Levels: levels, Formats: formats, SampleCount: weight.SampleCount,
		}
	}
}

// listNormReports returns a copy of the reports whose median the batch states.
func (batch *batch) listNormReports() []model.NormReport {
	if batch.sealer.isRemote(batch.hospital) {
		return nil
	}
	return slices.Collect(maps.Values(batch.sealer.bundles.normReports))
}
