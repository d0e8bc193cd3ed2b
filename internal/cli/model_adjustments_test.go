package cli

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestHistoryListsRepeatedRoundsAndAppliedOnesWithClippingOrChangedWeights(t *testing.T) {
	var history modelHistory
	for index, result := range []auditlog.RoundResult{
		{IsRepeated: true, ClippedCount: 4},
		{IsModelApplied: true},
		{ClippedCount: 1},
		{IsModelApplied: true, ClippedCount: 1, WeightCappedCount: 2, WeightRaisedCount: 3},
	} {
		result.Round, result.ContributionCount = uint64(index+1), 4
		history.addAdjustments(&result)
	}
	var output strings.Builder
	history.writeTable(&output)
	const expected = "result\n1\t4\t4\t0\t0\trepeated with the reported limits\n4\t4\t1\t2\t3\tapplied\n"
	if !strings.HasSuffix(output.String(), expected) {
		t.Errorf("the output is %q, expected the suffix %q", &output, expected)
	}
}
