package audit

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// firstCountingProtocol is the first protocol version whose contributions state their clipping and their weight.
const firstCountingProtocol = 5

// firstMeasuringProtocol is the first protocol version that also repeats a round without clipping.
const firstMeasuringProtocol = 6

// adjustments describes the contributions of a round that do not enter its mean as in plain federated averaging.
type adjustments struct {
	// WeightCap is that of the roster.
	WeightCap uint32
	// Counts has only the fields that AddContribution sets, and IsRepeated once the round has ended.
	Counts auditlog.RoundResult
}

func (state *ledgerState) countAdjustments(contribution *auditlog.Contribution) error {
	weight, weightCap := cmp.Or(contribution.Weight, contribution.SampleCount), state.Adjustments.WeightCap
	if state.RoundProtocol >= firstCountingProtocol && weightCap != 0 && weight > weightCap {
		return fmt.Errorf("workstation %q has the weight %d, expected at most the roster's weight_cap of %d",
			contribution.Workstation, weight, weightCap)
	}
	state.Adjustments.Counts.AddContribution(contribution)
	return nil
}

func (state *ledgerState) checkAdjustments(result *auditlog.RoundResult) error {
	listCounts := func(result *auditlog.RoundResult) [3]int {
		return [3]int{result.ClippedCount, result.WeightCappedCount, result.WeightRaisedCount}
	}
	if stated, actual := listCounts(result), listCounts(&state.Adjustments.Counts); stated != actual {
		return fmt.Errorf("round %d states %v contributions that are clipped, weight-capped and weight-raised, "+
			"but has %v", result.Round, stated, actual)
	}
	state.Adjustments.Counts.IsRepeated = result.IsRepeated
	minClippedCount := 0
	if state.RoundProtocol < firstMeasuringProtocol {
		minClippedCount = 2
	}
	if result.IsRepeated && (result.Outcome != auditlog.OutcomeAborted || result.ClippedCount < minClippedCount) {
		return fmt.Errorf("round %d is repeated with outcome %q and %d clipped contributions, expected %q and at "+
			"least %d", result.Round, result.Outcome, result.ClippedCount, auditlog.OutcomeAborted, minClippedCount)
	}
	if result.IsInexact && !result.IsModelApplied {
		return fmt.Errorf("round %d has inexact=true and model_applied=false, expected an applied round", result.Round)
	}
	return nil
}
