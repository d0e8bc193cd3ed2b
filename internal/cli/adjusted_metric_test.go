package cli

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestHistoryLabelsAMetricWithAdjustedWeights(t *testing.T) {
	evaluation := &auditlog.Evaluation{Metrics: []auditlog.MetricValue{{Name: "accuracy", Value: "0.7", Noise: "0.1"}}}
	for _, result := range []auditlog.RoundResult{{}, {WeightCappedCount: 1}, {WeightRaisedCount: 2}} {
		expected := result.WeightCappedCount+result.WeightRaisedCount > 0
		result.Evaluation = evaluation
		var history modelHistory
		var table strings.Builder
		history.addEvaluation(&result)
		history.writeEvaluations(&table)
		if history.Evaluations[0].HasAdjustedWeights != expected ||
			strings.Contains(table.String(), "0.7 ±0.1 *") != expected ||
			strings.Contains(table.String(), "Not the mean by samples") != expected {
			t.Errorf("the table is\n%s\nexpected a label: %t", &table, expected)
		}
	}
}
