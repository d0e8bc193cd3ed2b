package protocol

import (
	"fmt"
	"slices"
)

// MaxFailureReasonBytes bounds FailureReport.Reason.
const MaxFailureReasonBytes = 400

// FailureOutcomes lists the values of FailureReport.Outcome. The set is fixed because they become labels of a metric.
var FailureOutcomes = []string{"absent", "late", "refused", "round_aborted", "trainer_failed"}

// FailureReport is a workstation's own statement of why it has no credit in Round. Only monitoring uses it.
type FailureReport struct {
	Round   uint64 `json:"round"`
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`
}

// Validate checks the outcome and the length of the reason.
func (report *FailureReport) Validate() error {
	if !slices.Contains(FailureOutcomes, report.Outcome) {
		return fmt.Errorf("outcome is %.40q, expected one of %q", report.Outcome, FailureOutcomes)
	}
	if len(report.Reason) > MaxFailureReasonBytes {
		return fmt.Errorf("reason has %d bytes, expected at most %d", len(report.Reason), MaxFailureReasonBytes)
	}
	return nil
}
