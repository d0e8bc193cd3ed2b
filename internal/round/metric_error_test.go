package round_test

import (
	"math"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// evaluateRound publishes a round of study 1 without dropouts, in which the score is 0.8 and the exact tally is valid
// if isExact. It returns the stated error.
func (ledger *studyLedger) evaluateRound(isExact bool, dropouts ...string) float64 {
	ledger.t.Helper()
	ledger.sealFullRoster()
	requireText(ledger.t, "the abort reason", ledger.closeUploads(dropouts...), "")
	weight := ledger.GetClosure().Weight
	voteCount := float64(weight.SampleCount<<14) / float64(weight.TotalSampleCount)
	newTally := func(fraction float64) model.Tally {
		return model.Tally{For: int32(fraction * voteCount), Against: int32((1 - fraction) * voteCount)}
	}
	tallies := model.MetricTallies{Score: newTally(0.5 + 0.3/1.25), Coverage: model.Tally{For: int32(voteCount)}}
	if isExact {
		tallies.Exact = newTally(0.8)
	}
	ledger.executeQuorum(protocol.PayloadResult,
		protocol.Result{IsModelApplied: true, MetricSums: model.MetricSums{tallies}})
	return ledger.result.Evaluation.Metrics[0].Noise.GetValue()
}

func newEvaluatedLedger(t *testing.T) *studyLedger {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 3, 4}, values{
		"privacy": "exact", "metrics": "accuracy:0:1", "min_survivor_fraction": "0.5",
	}))
	return ledger
}

func TestStatedErrorIncludesTheChangedWeightsUnlessAllReport(t *testing.T) {
	ledger := newEvaluatedLedger(t)
	for _, dropouts := range [][]string{nil, {"h4"}, nil} {
		if noise := ledger.evaluateRound(true, dropouts...); noise > 0.0003 {
			t.Errorf("with every report and the dropouts %q the error is %g, expected the rounding's", dropouts, noise)
		}
	}
	// Four reports of 0.5 to 1, whose weights change by up to 20%, have a mean with a deviation of about 0.012.
	if noise := ledger.evaluateRound(false); noise < 0.024 || noise > 0.1 {
		t.Errorf("without a report the error is %g, expected 0.024 to 0.1", noise)
	}
}

// The log names each round's absent workstations, so its errors must not show in which rounds a report was missing.
func TestStatedErrorsDoNotNameTheWorkstationWithoutAReport(t *testing.T) {
	for _, absentRound := range []int{0, 1} {
		listErrors := func(omitter string) (noises [2]float64) {
			ledger := newEvaluatedLedger(t)
			// In the first round of both histories, h4 is absent and all report, or somebody does not.
			if absentRound == 0 {
				noises[0] = ledger.evaluateRound(true, "h4")
				noises[1] = ledger.evaluateRound(omitter != "h4")
			} else {
				noises[0] = ledger.evaluateRound(false)
				noises[1] = ledger.evaluateRound(omitter == "h4", "h4")
			}
			return noises
		}
		actual, expected := listErrors("h4"), listErrors("another or none")
		if math.Abs(actual[1]/expected[1]-1) > 0.01 {
			t.Errorf("with h4 absent in round %d, the errors are %v if it omits the metric, and otherwise %v",
				absentRound, actual, expected)
		}
	}
}
