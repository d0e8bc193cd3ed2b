package scenario

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func TestValueBitsAreTheMostThatFitTheBudget(t *testing.T) {
	for _, test := range []struct{ memberCount, parameterCount, expected int }{
		{20, 1000, 11}, {2400, 50_000, 8}, {2400, 5_000_000, 6}, {24_000, 5_000_000, 6},
	} {
		parsed := Scenario{Hospitals: []int{test.memberCount}, ParameterCount: test.parameterCount}
		update := make([]int32, test.parameterCount)
		parsed.FillUpdate(update, 1, 1, 0)
		weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(test.memberCount)}
		encoding := model.Encoding{MemberCount: test.memberCount}
		budget := model.NewFlatManifest(test.parameterCount).NewBudgets(encoding).ComputeBudget(weight)
		norm := model.ComputeNorm(update)
		bitCount := parsed.GetValueBits()
		if bitCount != test.expected || norm > budget || bitCount < maxValueBits && 2*norm <= budget {
			t.Errorf("%+v: %d bits give norm %d with budget %d", test, bitCount, norm, budget)
		}
	}
}

func TestSmallestBudgetCarriesTheLeastValueBits(t *testing.T) {
	// The runner refuses a larger model with this roster, as founding does.
	const memberCount, parameterCount = membership.MaxTotalQuota, 200_000_000
	study := membership.NewStudy(model.NewFlatManifest(parameterCount))
	budgets := study.Manifest.NewBudgets(study.GetTwoLayerEncoding(memberCount, memberCount))
	budget := float64(budgets.ComputeBudget(model.Weight{SampleCount: 1, TotalSampleCount: memberCount}))
	// Values from -2 to 1 have the mean square 1.5.
	if meanSquare := budget * budget / parameterCount; meanSquare < 2 {
		t.Errorf("the budget allows the mean square %g, expected at least 2", meanSquare)
	}
}

func TestPackedValuesFitTheirRange(t *testing.T) {
	const parameterCount = 1 << 16
	for memberCount, expected := range map[int]int{4: 8, 500: 5, 2400: 3, maxPackedWorkstationCount: 2} {
		parsed := Scenario{
			Hospitals: []int{memberCount, 0, 0, 0}, ParameterCount: parameterCount,
			Settings: []byte(`{"update_bits": 15}`),
		}
		update := make([]int32, parameterCount)
		parsed.FillUpdate(update, 1, 1, 0)
		budgets := model.NewFlatManifest(parameterCount).NewBudgets(
			model.Encoding{MemberCount: memberCount, IsPacked: true})
		err := budgets.CheckEncoded(update, model.Weight{SampleCount: 1, TotalSampleCount: uint64(memberCount)})
		if bitCount := parsed.GetValueBits(); bitCount != expected || err != nil {
			t.Errorf("%d workstations: %d bits with error %v, expected %d", memberCount, bitCount, err, expected)
		}
		parsed.WorkstationFaults = []WorkstationFault{{Kind: GarbageUpdate}}
		if err := parsed.Validate(); err == nil || !strings.Contains(err.Error(), "garbage_update, which needs 31") {
			t.Errorf("garbage gives the error %v, expected a refusal", err)
		}
	}
}
