package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// restartAsLightGateway drops the log, which a light gateway holds only since its start.
func (ledger *testLedger) restartAsLightGateway() {
	ledger.status.IsLightGateway = true
	ledger.adjustInspection = func(inspection *core.Inspection) { inspection.Log = logstore.New(memorystore.New()) }
}

func TestLightGatewayBeforeItReachesAValidatorInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newTestLedger(t, 4)
	ledger.status.IsLightGateway = true
	ledger.adjustInspection = func(inspection *core.Inspection) {
		inspection.CurrentRound = statistics.Participation{}
		inspection.Status.Round = 0
		inspection.Status.Rounds = []protocol.RoundStatistics{{OpenedAt: startTime}}
		clear(inspection.Status.Peers)
	}
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#readiness": "Not connected", "#own-workstations": "unknown", "#norm-plot": "No result is known yet",
	})
}

func TestRestartedLightGatewayShowsItsSamplesInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.endedRounds[0].Outcome = "" // It is from before the upgrade that added the samples.
	ledger.endRound(auditlog.OutcomePublished, 0, 1)
	ledger.endRound(auditlog.OutcomeAborted, 0)
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.restartAsLightGateway()
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	const unknown = "Results before round 5 are not known here"
	browser.WaitForTexts(ctx, t, map[string]string{
		"#own-samples":   "2,500 samples in published rounds · 1,250 in aborted rounds",
		"#own-statement": "fedledger audit statement --rounds 2-4",
		"#norm-plot":     unknown, "#dropout-plot": unknown, "#last-result": unknown,
	})
}
