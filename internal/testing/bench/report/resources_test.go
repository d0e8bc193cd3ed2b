package report

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func TestMemoryAndSlowdownExpectationsCanFail(t *testing.T) {
	for _, test := range []struct {
		peakMiB              int64
		floodedSeconds       float64
		faultyValidators     []int
		expectedProblemCount int
	}{{2048, 2, []int{1}, 0}, {2049, 2, []int{1}, 1}, {0, 2, []int{1}, 1}, {1, 2.1, []int{1}, 1}, {1, 1, nil, 1}} {
		check := &checker{mergedRun: &mergedRun{
			scenario:   &scenario.Scenario{Expect: scenario.Expectation{MaxValidatorMiB: 2048, MaxSlowdown: 2}},
			validators: []*record.Validator{{Usage: map[int]*record.Usage{1: {MaxRSSBytes: test.peakMiB << 20}}}},
		}}
		check.checkMemory()
		check.checkSlowdown([]Round{
			{RoundSeconds: 1}, {RoundSeconds: test.floodedSeconds, FaultyValidators: test.faultyValidators},
		})
		if len(check.problems) != test.expectedProblemCount {
			t.Errorf("%+v: problems are %v", test, check.problems)
		}
	}
}
