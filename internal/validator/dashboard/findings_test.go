package dashboard

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/browser"
)

// newInvestigatedLedger has a sampled round 1 in which hospital 1 is guilty, a scaled round 2 and a skipped round 3.
func newInvestigatedLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	ledger.aggregateNorm = 300
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
	header := auditlog.Header{Type: auditlog.TypeVerdict, Round: 1}
	ledger.appendEntries(auditlog.Verdict{Header: header, Hospital: markupName, Verdict: auditlog.VerdictGuilty})
	ledger.aggregateNorm = 1200
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.aggregateNorm = 50_000
	ledger.endRound(auditlog.OutcomePublished, 0, 3)
	ledger.members.Settings.MaskLayerCount = 2
	ledger.guiltyHospitals = []string{"hospital-3"}
	return ledger
}

func TestMetricsOfInvestigations(t *testing.T) {
	newInvestigatedLedger(t).requireMetrics(t,
		"fedledger_norm_limit 0.5",
		"fedledger_recent_skipped_rounds 1",
		"fedledger_last_aggregate_norm 50000",
		"fedledger_last_aggregate_budget 1000",
		"fedledger_last_aggregate_skipped 1",
		`&amp;",status="guilty"} 1`,
		`fedledger_investigation_cases{hospital="hospital-3",status="guilty"} 1`,
	)
}

func TestLightGatewayStatesNoCountOfVerdicts(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
	ledger.requireMetrics(t, `fedledger_investigation_cases{hospital="hospital-2",status="guilty"} 0`)
	ledger.status.IsLightGateway = true
	_, body := ledger.sendRequest(t, http.MethodGet, "", "/metrics")
	if strings.Contains(body, "fedledger_investigation_cases") || !strings.Contains(body, "fedledger_recent_rounds") {
		t.Errorf("the metrics are %s, expected results and no verdicts", body)
	}
}

func TestInvestigationsInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newInvestigatedLedger(t).server.URL)))
	for selector, expected := range map[string]string{
		"#last-result":              "Round 3 skipped",
		"#norm-note":                "update limit 0.5 · 1 of the last 3 rounds skipped",
		"#findings-note":            "two mask layers · 3 of the last 3 rounds",
		"#norm-plot":                "Round 2: scaled, 120% of its budget",
		"#findings li:nth-child(1)": "GuiltyRound 3hospital-3",
		"#findings li:nth-child(2)": "GuiltyRound 1" + markupName,
	} {
		browser.WaitForText(ctx, t, selector, expected)
	}
}
