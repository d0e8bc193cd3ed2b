package dashboard

import (
	"reflect"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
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
	ledger.models = []protocol.RetainedModel{
		{Round: 2, Digest: wire.Digest{1}, IsRestored: true}, {Round: 7, Digest: wire.Digest{1}},
	}
	ledger.addClosedProposal(7, auditlog.OutcomeApplied, governance.Change{Kind: governance.RollBack, Round: 2})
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

func (ledger *testLedger) addClosedProposal(round uint64, outcome string, change governance.Change) {
	ledger.closedProposals = append(ledger.closedProposals,
		governance.Proposal{Motion: governance.Motion{Change: change}, Outcome: outcome, Round: round})
}

func TestReplacementsFollowTheAppliedProposals(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for _, digest := range []wire.Digest{{1}, {1}, {}, {1}, {}} {
		ledger.models = append(ledger.models, protocol.RetainedModel{Round: 1, Digest: digest, IsRestored: true})
		ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	}
	ledger.addClosedProposal(1, auditlog.OutcomeApplied, governance.Change{Kind: governance.SetModel})
	ledger.addClosedProposal(2, auditlog.OutcomeApplied, governance.Change{Kind: governance.RollBack, Round: 1})
	ledger.addClosedProposal(3, auditlog.OutcomeApplied, governance.Change{Kind: governance.RollBack, Round: 2})
	ledger.addClosedProposal(5, auditlog.OutcomeExpired, governance.Change{Kind: governance.SetModel})
	expected := []*modelReplacement{
		{}, {IsRollback: true, RestoredRound: 1}, {IsRollback: true, RestoredRound: 2}, {IsKindUnknown: true}, nil,
	}
	ledger.inspect(func(inspection *core.Inspection) {
		results := new(history).summarizeRounds(inspection).Results
		for index := range expected {
			if actual := results[index].Replacement; !reflect.DeepEqual(actual, expected[index]) {
				t.Errorf("round %d has replacement %+v, expected %+v", index+1, actual, expected[index])
			}
		}
	})
}

func TestRollbackToTheCurrentModelIsShownWithoutItsProposal(t *testing.T) {
	ledger := newTestLedger(t, 4)
	// The round's result has the zero digest too.
	ledger.models = []protocol.RetainedModel{{EndRound: 1, IsReplaced: true, IsRestored: true}, {Round: 1}}
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.inspect(func(inspection *core.Inspection) {
		results := new(history).summarizeRounds(inspection).Results
		if results[0].Replacement == nil || results[1].Replacement != nil {
			t.Errorf("the results are %+v, expected a replacement in round 1 only", results)
		}
	})
}
