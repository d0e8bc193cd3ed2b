package report

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/record"
)

func TestStandbyOfAMemberCountsTowardNoValidatorsEgress(t *testing.T) {
	newProcess := func(index int, usage record.Usage) *record.Validator {
		return &record.Validator{Index: index, Usage: map[int]*record.Usage{1: &usage}}
	}
	run := &mergedRun{
		validators: []*record.Validator{newProcess(0, record.Usage{EgressBytes: 1})},
		standbys: []*record.Validator{
			newProcess(0, record.Usage{EgressBytes: 2}), newProcess(1, record.Usage{EgressBytes: 100, CPUSeconds: 1}),
		},
	}
	round := &Round{Round: 1}
	run.addStandbys(round, &roundTimes{})
	if round.MaxEgressBytes != 3 || round.TotalCPUSeconds != 1 {
		t.Errorf("MaxEgressBytes is %d and TotalCPUSeconds %v, expected 3 and 1",
			round.MaxEgressBytes, round.TotalCPUSeconds)
	}
}
