package scenario

import (
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model"
)

func TestValueBitsAreTheMostThatFitTheBudget(t *testing.T) {
	for _, test := range []struct{ memberCount, parameterCount, expected int }{
		{20, 1000, 11}, {2400, 50_000, 8}, {2400, 5_000_000, 5}, {24_000, 5_000_000, 2},
	} {
		parsed := Scenario{Hospitals: []int{test.memberCount}, ParameterCount: test.parameterCount}
		update := make([]int32, test.parameterCount)
		parsed.FillUpdate(update, 1, 1, 0)
		weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(test.memberCount)}
		budget := model.Encoding{MemberCount: test.memberCount}.ComputeBudget(weight, test.parameterCount)
		norm := model.ComputeNorm(update)
		bitCount := parsed.GetValueBits()
		if bitCount != test.expected || norm > budget || bitCount < maxValueBits && 2*norm <= budget {
			t.Errorf("%+v: %d bits give norm %d with budget %d", test, bitCount, norm, budget)
		}
	}
}

func TestScenarioThatExceedsTheBudgetIsRefused(t *testing.T) {
	parsed := parseValidFile(t)
	parsed.Hospitals = slices.Repeat([]int{25_000}, 4)
	parsed.ParameterCount = 5_000_000
	if err := parsed.Validate(); err == nil || !strings.Contains(err.Error(), "exceeds its norm budget") {
		t.Errorf("error is %v, expected one about the norm budget", err)
	}
}
