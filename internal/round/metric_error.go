package round

import (
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// ReportHistory decides whether the log may state a metric's error without the changes of the weights, which shows
// that all credited workstations have reported it. The log also names the absent ones, so that sign must not switch
// with the presence of a workstation that never reports (journal/bug-metric-error-was-too-small.md).
type ReportHistory struct {
	// FirstWorkstations holds the IDs of those that the study's first evaluated round has credited.
	FirstWorkstations protocol.Bitmap `cbor:",omitempty"`
	// OmittedMetrics names those that lacked a report in any round of only such workstations.
	OmittedMetrics []string `cbor:",omitempty"`
}

// updateReportHistory records the round's means, and reports for each whether the log may show that it is exact.
func (state *State) updateReportHistory(metrics []model.Metric, means []model.MetricMean) (isShownExact []bool) {
	if state.Snapshot.IsBeforeProtocol6() {
		return slices.Repeat([]bool{true}, len(means))
	}
	history := &state.reportHistory
	isFirst := len(history.FirstWorkstations) == 0
	if isFirst {
		history.FirstWorkstations = protocol.NewBitmap(len(state.Membership.Workstations))
	}
	hasLaterWorkstation := false
	for position, isCredited := range state.GetClosure().IsCredited {
		id := int(state.Roster.Members[position].Workstation)
		if isCredited && isFirst {
			history.FirstWorkstations.Set(id)
		}
		hasLaterWorkstation = hasLaterWorkstation || isCredited && !history.FirstWorkstations.IsSet(id)
	}
	var omitted []string
	for index, metric := range metrics {
		isOmitted := slices.Contains(history.OmittedMetrics, metric.Name) ||
			!hasLaterWorkstation && !means[index].IsExact
		if isOmitted {
			omitted = append(omitted, metric.Name)
		}
		isShownExact = append(isShownExact, !isOmitted && !hasLaterWorkstation)
	}
	history.OmittedMetrics = omitted
	return isShownExact
}
