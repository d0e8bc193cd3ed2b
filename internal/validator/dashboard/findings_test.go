package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/round/investigation"
)

// newInvestigatedLedger has a sampled round 1 whose investigation has ended: hospital 1 is guilty after its clearance,
// and 2 never answered. In the open one of the skipped round 3, hospital 0 is overdue.
func newInvestigatedLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	newHeader := func(entryType string) auditlog.Header { return auditlog.Header{Type: entryType, Round: 1} }
	ledger.aggregateNorm = 300
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
	ledger.appendEntries(
		auditlog.HospitalSketch{Header: newHeader(auditlog.TypeHospitalSketch), Hospital: "hospital-0"},
		auditlog.HospitalSketch{Header: newHeader(auditlog.TypeHospitalSketch), Hospital: markupName},
		auditlog.HospitalSketch{Header: newHeader(auditlog.TypeHospitalSketch), Hospital: "hospital-2"},
		auditlog.Clearance{Header: newHeader(auditlog.TypeClearance), Hospital: "hospital-0"},
		auditlog.Clearance{Header: newHeader(auditlog.TypeClearance), Hospital: markupName},
		auditlog.Verdict{Header: newHeader(auditlog.TypeVerdict), Hospital: markupName, Verdict: statusGuilty},
	)
	ledger.aggregateNorm = 1200
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.aggregateNorm = 50_000
	ledger.findings = []investigation.Finding{
		{Round: 3, Hospital: "hospital-0", Status: investigation.StatusOverdue}, {Round: 3, Hospital: "hospital-3"},
	}
	ledger.endRound(auditlog.OutcomePublished, 0, 3)
	return ledger
}

func TestMetricsOfInvestigations(t *testing.T) {
	newInvestigatedLedger(t).requireMetrics(t,
		"fedledger_norm_limit 0.5",
		"fedledger_recent_skipped_rounds 1",
		"fedledger_last_aggregate_norm 50000",
		"fedledger_last_aggregate_budget 1000",
		"fedledger_last_aggregate_skipped 1",
		"fedledger_own_strikes 1",
		`&amp;",status="guilty"} 1`,
		`fedledger_investigation_cases{hospital="hospital-0",status="overdue"} 1`,
		`fedledger_investigation_cases{hospital="hospital-2",status="unanswered"} 1`,
		`fedledger_recent_unverified_contributions{hospital="hospital-0"} 2`,
		`fedledger_recent_unverified_contributions{hospital="hospital-3"} 1`,
	)
}

func TestInvestigationsInBrowser(t *testing.T) {
	t.Parallel()
	ctx := startBrowser(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newInvestigatedLedger(t).server.URL)))
	for selector, expected := range map[string]string{
		"#last-result":              "Round 3 skipped",
		"#norm-note":                "update limit 0.5 · 1 of the last 3 rounds skipped",
		"#findings-note":            "3 of the last 3 rounds",
		"#norm-plot":                "Round 2: scaled, 120% of its budget",
		"#findings li:nth-child(1)": "GuiltyRound 1" + markupName,
		"#findings li:nth-child(2)": "OverdueRound 3hospital-0",
		"#credits li:nth-child(1)":  "3 (2 unverified)",
	} {
		waitForText(ctx, t, selector, expected)
	}
}
