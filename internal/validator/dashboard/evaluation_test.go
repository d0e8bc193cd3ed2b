package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/wire"
)

// newEvaluatedLedger has its best model in round 2, then a lasting drop, and then one round without an evaluation,
// which ends with a rollback.
func newEvaluatedLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	ledger.members.Settings.Metrics = "accuracy:0:1,loss:3:0"
	ledger.evaluationSummary = protocol.EvaluationSummary{BestModel: wire.Digest{1}, BestRound: 2, DropRoundCount: 3}
	for index, value := range []auditlog.Decimal{"0.1", "0.6", "0.9", "0.5", "0.4", "0.25"} {
		ledger.evaluation = &auditlog.Evaluation{
			ModelRound: uint64(index), DropRoundCount: uint64(max(0, index-2)),
			Metrics: []auditlog.MetricValue{{Name: "accuracy", Value: value, Noise: "0.0312"}},
		}
		ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	}
	ledger.evaluation = nil
	ledger.adjustInspection = func(inspection *core.Inspection) {
		inspection.StudyRecords = listStudyRecords(inspection)
		inspection.StudyRecords[0].Replacements = []protocol.ModelReplacement{
			{Round: 7, IsRollback: true, RestoredRound: 2},
		}
	}
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	return ledger
}

func TestMetricsOfEvaluations(t *testing.T) {
	newEvaluatedLedger(t).requireMetrics(t,
		`fedledger_model_metric{metric="accuracy"} 0.25`,
		"fedledger_model_lasting_drop 1",
		"fedledger_model_unevaluated_rounds 1",
	)
}

func TestEvaluationsInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newEvaluatedLedger(t).server.URL)))
	for selector, expected := range map[string]string{
		"#evaluation-note":                    "Best accuracy: 0.9 ± 0.031, model of round 2.",
		"#evaluation-note.drop":               "Lasting drop: for 3 evaluations, accuracy",
		"#metric-0 .replacement:only-of-type": "Round 7 ended with a rollback to the model of round 2",
		"#rounds tbody tr":                    "rollback",
		"#metric-0 circle.best":               "Model of round 2: 0.9 ± 0.031",
		"#metric-0 circle.drop":               "Model of round 3: 0.5 ± 0.031",
		"#metric-1":                           "Too few reports",
	} {
		browser.WaitForText(ctx, t, selector, expected)
	}
}

func TestCurveOfAStudyOutlastsOtherRoundsInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newStudiesLedger(t)
	ledger.endRoundsOfStudy(0, historyRoundCount)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForText(ctx, t, "#metric-0", "Model of round 0: 0.5Model of round 2: 0.625Model of round 4: 0.75")
	ledger.endRoundsOfStudy(2, historyRoundCount)
	browser.WaitForText(ctx, t, "#replacements",
		"The plots begin with round 151; 'fedledger model history --last 0 --study liver' has all.")
}
