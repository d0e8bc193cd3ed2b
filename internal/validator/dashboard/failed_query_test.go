package dashboard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestEndedQueryShowsItsAnswerOrItsFailureInBrowser(t *testing.T) {
	t.Parallel()
	ledger := newQueryLedger(t)
	var inspection core.Inspection
	ledger.adjustInspection(&inspection)
	members := &inspection.Snapshot.Membership
	ledger.members.Studies = members.Studies
	for name, outcome := range map[string]string{"cohort": auditlog.OutcomePublished, "open": auditlog.OutcomeAborted} {
		ledger.study, _ = members.FindStudy(name)
		study := *members.GetStudy(ledger.study)
		study.IsEnded = true
		members.PutStudy(study)
		ledger.endRound(outcome, 0)
	}
	ledger.study = 0
	ledger.members.Studies = members.Studies
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForTexts(ctx, t, map[string]string{"#studies": "ended", "#query-name": "cohort"})
	checkQuery := func(name string) error {
		id, _ := members.FindStudy(name)
		row := browser.Evaluate[string](ctx, t, fmt.Sprintf(
			`[...document.querySelector("#study-%d").closest("tr").cells].map((cell) => cell.textContent).join()`, id))
		if !strings.Contains(row, "ended") {
			t.Fatalf("query %q has the row %q, expected the state ended", name, row)
		}
		answeredNames := browser.Evaluate[string](ctx, t, `document.querySelector("#query-name").textContent`)
		page := browser.Evaluate[string](ctx, t, "document.body.textContent")
		if !strings.Contains(answeredNames, name) && !strings.Contains(page, "without an answer") {
			return fmt.Errorf("query %q has the row %q, expected an answer or the text 'without an answer'", name, row)
		}
		return nil
	}
	requireSuccess(t, checkQuery("cohort"))
	knownissue.ExpectFailure(t, "the page does not say that a query has ended without an answer",
		func() error { return checkQuery("open") })
}
