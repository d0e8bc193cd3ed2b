package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

// The aggregate has several pieces, so the gateways and the standby vote on its index.
func TestGatewaysGetTheModelDespiteWrongAndWithheldAggregates(t *testing.T) {
	t.Parallel()
	for _, behavior := range []scenario.ValidatorFaultKind{scenario.CorruptData, scenario.WithholdData} {
		schedule, _ := newStandbySchedule(1, 2)
		schedule.ParameterCount = 140_000
		schedule.Hospitals[2].Behaviors = []scenario.ValidatorFaultKind{behavior}
		schedule.Members = []simulation.Hospital{{WorkstationCount: 1}, {WorkstationCount: 1}}
		counts := runSchedule(t, schedule).Counts
		if counts["models served by members"] != len(schedule.Members) || counts["artifacts served"] == 0 {
			t.Errorf("%s: the counts are %v, expected downloads and a model at each member", behavior, counts)
		}
	}
}
