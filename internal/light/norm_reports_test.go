package light_test

import (
	"testing"

	"tavora.example/fedledger/internal/model"
)

// Only the member and one validator report, and f+1 = 2 reports move a level.
func TestReportOfAMemberCountsForTheNormLimit(t *testing.T) {
	fixture := newFixture(t).startMember()
	for _, workstation := range append(fixture.own, fixture.others[0]) {
		workstation.NormLevels = model.NormLevels{model.ComputeNormLevel(32)}
	}
	fixture.own[0].IsClipped = true
	if result := fixture.RunRound(fixture.Workstations...); result.ClippedCount != 1 {
		t.Errorf("ClippedCount=%d, expected 1", result.ClippedCount)
	}
	if limit := fixture.RunRound(fixture.Workstations...).NormLimit.GetValue(); limit != 64 {
		t.Errorf("the second round has the limit %g, expected 64", limit)
	}
}
