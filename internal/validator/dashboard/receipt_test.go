package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/testing/browser"
)

// submitLookup returns the text of the answer directly after the submission.
func submitLookup(ctx context.Context, t *testing.T, workstation string, round int) string {
	return browser.Evaluate[string](ctx, t, fmt.Sprintf(`{
		const form = document.forms[0];
		form.workstation.value = %q;
		form.round.value = %d;
		form.requestSubmit();
		document.getElementById("receipt").textContent;
	}`, workstation, round))
}

func TestReceiptLookupInBrowser(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, 6)
	for index, name := range []string{"Röntgen 1", "ct", "CT"} {
		ledger.members.Workstations[3+index].Name = name
	}
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.endedRounds = nil
	ledger.uncreditedStates = map[int]statistics.WorkstationState{2: statistics.StateAbsent}
	ledger.endRound(auditlog.OutcomePublished, 0, 3, 5)
	ledger.endRound(auditlog.OutcomeAborted, 0)
	// A lookup of "slow" gets no response until the page cancels it.
	slowRequests := make(chan context.Context, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("workstation") == "slow" {
			slowRequests <- request.Context()
			<-request.Context().Done()
		}
		ledger.server.Config.Handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(server.URL)))
	for _, test := range []struct {
		workstation string
		round       int
		expected    string
	}{
		{" Workstation-0\u00a0", 2, "is credited in round 2 with 1,250 samples. The round was published."},
		{"RO\u0308NTGEN  1", 2, "Credited: Röntgen 1 of hospital-3"},
		{"CT", 2, "Credited: CT of hospital-5"},
		{"Ct", 2, `Check the query: "Ct" matches the workstations ["ct" "CT"]`},
		{"workstation-0", 3, "1,250 samples. The round aborted"},
		{"workstation-1", 2, `No receipt: "workstation-1" was not credited in round 2: it checked in and then dropped`},
		{"workstation-2", 2, "it was absent, with no finalized check-in. The round was published."},
		{"workstation-1", 3, "dropped out. The round aborted"},
		{"workstation-1", 1, "cannot tell a dropout from an absence"},
		{"workstation-1", 4, "Not known yet: "},
	} {
		submitLookup(ctx, t, test.workstation, test.round)
		browser.WaitForText(ctx, t, "#receipt", test.expected)
	}

	if actual := submitLookup(ctx, t, "slow", 2); actual != "Looking up…" {
		t.Errorf("a pending lookup shows %q, expected no earlier answer", actual)
	}
	slowRequest := <-slowRequests
	submitLookup(ctx, t, "CT", 2)
	select {
	case <-slowRequest.Done():
	case <-ctx.Done():
	}
	browser.WaitForText(ctx, t, "#receipt", "Credited: CT")

	server.Close()
	submitLookup(ctx, t, "CT", 2)
	browser.WaitForText(ctx, t, "#receipt", "Lookup failed: ")
}
