package cli

import (
	"fmt"
	"io"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
)

// adjustmentRow counts the updates of a round that were clipped, or whose weight is not their sample count.
type adjustmentRow struct {
	Round             uint64 `json:"round"`
	IsRepeated        bool   `json:"repeated"`
	IsInexact         bool   `json:"inexact"`
	ContributionCount int    `json:"contribution_count"`
	ClippedCount      int    `json:"clipped_count"`
	WeightCappedCount int    `json:"weight_capped_count"`
	WeightRaisedCount int    `json:"weight_raised_count"`
}

func (history *modelHistory) addAdjustments(result *auditlog.RoundResult) {
	isAdjusted := result.ClippedCount+result.WeightCappedCount+result.WeightRaisedCount > 0 || result.IsInexact
	if result.Budget != nil && result.Budget.Unit == differential.Workstation {
		return // All weights are 1.
	}
	if result.IsRepeated || result.IsModelApplied && isAdjusted {
		history.Adjustments = append(history.Adjustments, adjustmentRow{
			result.Round, result.IsRepeated, result.IsInexact, result.ContributionCount, result.ClippedCount,
			result.WeightCappedCount, result.WeightRaisedCount,
		})
	}
}

func (history *modelHistory) writeAdjustments(table io.Writer) {
	if len(history.Adjustments) == 0 {
		return
	}
	fmt.Fprintln(table, "\nThese rounds differ from plain federated averaging:")
	fmt.Fprintln(table, "round\tcredited\tclipped\tweight capped\tweight raised\tresult")
	for _, row := range history.Adjustments {
		result := "applied"
		if row.IsRepeated {
			result = "repeated with the reported limits"
		} else if row.IsInexact {
			result = "applied, inexact"
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%s\n", row.Round, row.ContributionCount, row.ClippedCount,
			row.WeightCappedCount, row.WeightRaisedCount, result)
	}
}
