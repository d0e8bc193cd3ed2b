package dashboard

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/wire"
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
		state := *inspection.Snapshot.StudyStates[ledger.study-1].Get()
		state.Schedule.PreviousRound = ledger.status.Round
		inspection.Snapshot.StudyStates[ledger.study-1] = wire.NewImmutable(state)
		ledger.endRound(outcome, 0)
	}
	ledger.study = 0
	ledger.members.Studies = members.Studies
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForTexts(ctx, t, map[string]string{"#studies": "ended", "#query-name": "cohort"})
	browser.WaitForTexts(ctx, t, map[string]string{
		"#studies tr:has(#study-3)": "query, ended without an answer",
		"#problem":                  "open has ended without an answer",
	})
	if page := browser.Evaluate[string](ctx, t, "document.body.textContent"); strings.Count(page, "without an") != 2 {
		t.Errorf("the page is %q, expected only one query without an answer", page)
	}
}
