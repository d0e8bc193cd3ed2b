package dashboard

import (
	"github.com/prometheus/client_golang/prometheus"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
)

// finding is a guilty verdict.
type finding struct {
	Round    uint64 `json:"round"`
	Hospital string `json:"hospital"`
}

func (sink metricSink) addNormMetrics(inspection *core.Inspection, results []roundResult) {
	sink.addGauge("norm_limit", "Limit on the L2 norm of an update in the round in progress.", inspection.NormLimit)
	var latest *roundResult
	skippedCount := 0
	for index, result := range results {
		if result.NormBudget != 0 {
			latest = &results[index]
		}
		if result.IsSkipped {
			skippedCount++
		}
	}
	sink.addGauge("recent_skipped_rounds", "Skipped rounds among the recent ones.", float64(skippedCount))
	sink.addGauge("recent_rounds", "The latest consecutive rounds whose result is known, at most 144.",
		float64(len(results)))
	if latest == nil {
		return
	}
	sink.addGauge("last_aggregate_norm", "L2 norm of the last published aggregate.", float64(latest.AggregateNorm))
	sink.addGauge("last_aggregate_budget", "The largest norm that honest updates could have given it.",
		float64(latest.NormBudget))
	sink.addGauge("last_aggregate_skipped", "1 if it failed the norm test.", convertBool(latest.IsSkipped))
}

func (sink metricSink) addFindingMetrics(recent recentRounds) {
	counts := map[string]int{}
	// A series that starts at 0 lets a query see its first increase.
	for _, credit := range recent.Credits {
		counts[credit.Hospital] = 0
	}
	for _, found := range recent.Findings {
		counts[found.Hospital]++
	}
	for hospital, count := range counts {
		sink.addMetric(prometheus.GaugeValue, "investigation_cases", "Guilty verdicts in the recent rounds.",
			float64(count), prometheus.Labels{"hospital": hospital, "status": auditlog.VerdictGuilty})
	}
}
