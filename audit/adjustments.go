package audit

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// firstCountingProtocol is the first protocol version whose results count clipped contributions and changed weights.
const firstCountingProtocol = 5

// adjustments counts the contributions of a round that do not enter its mean as in plain federated averaging.
type adjustments struct {
	// WeightCap and WeightFloor are those of the roster.
	WeightCap, WeightFloor                     uint32
	ClippedCount, CappedCount, BelowFloorCount int
}

func (counts *adjustments) addContribution(contribution *auditlog.Contribution) {
	if contribution.IsClipped {
		counts.ClippedCount++
	}
	if counts.WeightCap != 0 && contribution.SampleCount > counts.WeightCap {
		counts.CappedCount++
	}
	if contribution.SampleCount < counts.WeightFloor {
		counts.BelowFloorCount++
	}
}

// checkAdjustments can only bound the raised weights, because the log holds only the digest of the list of those.
func (state *ledgerState) checkAdjustments(result *auditlog.RoundResult) error {
	counts := state.Adjustments
	if state.RoundProtocol < firstCountingProtocol {
		counts = adjustments{}
	}
	switch {
	case result.ClippedCount != counts.ClippedCount || result.WeightCappedCount != counts.CappedCount:
		return fmt.Errorf("round %d states %d clipped and %d weight-capped contributions, but has %d and %d",
			result.Round, result.ClippedCount, result.WeightCappedCount, counts.ClippedCount, counts.CappedCount)
	case result.WeightRaisedCount < 0 || result.WeightRaisedCount > counts.BelowFloorCount:
		return fmt.Errorf("round %d states %d raised weights, but has %d contributions below the weight floor",
			result.Round, result.WeightRaisedCount, counts.BelowFloorCount)
	case result.IsRepeated && (result.Outcome != auditlog.OutcomeAborted || counts.ClippedCount < 2):
		return fmt.Errorf("round %d is repeated with outcome %q and %d clipped contributions, expected %q and at least 2",
			result.Round, result.Outcome, counts.ClippedCount, auditlog.OutcomeAborted)
	}
	return nil
}
