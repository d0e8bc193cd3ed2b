package simulation_test

import (
	"flag"
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

var metricSeedCount = flag.Uint64("metric-seeds", 8, "seeds of TestMetricsAndRollbacksUnderGeneratedFaults")

func TestMetricsAndRollbacksUnderGeneratedFaults(t *testing.T) {
	t.Parallel()
	reportFailure := func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
	counts := simulation.Sweep(simulation.GenerateMetricSchedule, 1, *metricSeedCount, []int{4}, 2, reportFailure)
	t.Logf("%d evaluations and %d rollbacks", counts["evaluations"], counts["model rollbacks"])
	if counts["evaluations"] < counts["schedules"] || counts["model rollbacks"] < counts["schedules"]/4 {
		t.Errorf("expected an evaluation for each of the %d schedules, and a rollback for 1 in 4", counts["schedules"])
	}
}

// With 4 hospitals, two mask layers lower the scale of the encoding, on which the tally of the metrics depends.
func TestMetricsWithTwoMaskLayers(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateMetricSchedule(1, 4)
	schedule.InvestigateEveryRound()
	if counts := runSchedule(t, schedule).Counts; counts["evaluations"] == 0 || counts["investigations"] == 0 {
		t.Errorf("counts are %v, expected evaluations and investigations", counts)
	}
}
