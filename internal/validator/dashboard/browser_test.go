package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/browser"
)

func TestDashboardInBrowser(t *testing.T) {
	t.Parallel()
	ctx, ledger := browser.Start(t), newTestLedger(t, 60)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.server.URL)))
	browser.WaitForText(ctx, t, "#credit-period", "No ended round yet")

	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
	ledger.endRound(auditlog.OutcomeAborted, 1)
	ledger.changeStatus(func(status *protocol.Status) {
		round := &status.Rounds[2]
		status.Phase, round.RosterAt, round.RosterCount, round.CreditedCount = protocol.PhaseSubmit, status.Time, 58, 31
		status.Transfers = []protocol.TransferProgress{
			{Subject: protocol.TransferBatch, DoneBytes: 5e6, TotalBytes: 2e7},
		}
		status.Peers[1].IsConnected, status.Peers[7].Round = false, 1
	})
	for selector, expected := range map[string]string{
		"#round":                   "Round 3",
		"#round-note":              "batch upload: 5.0 of 20.0 MB",
		"#phases .active":          "31 of 58 credited",
		"#phases .done":            "58 of 60 checked in",
		"#last-result":             "Round 2 aborted",
		"#readiness":               "Round aborted",
		"#identity":                markupName,
		"#committee-size":          "18 more may fail",
		"#quorum-meter":            "quorum 40",
		"#unhealthy-peers":         "Disconnected: " + markupName + ". Lagging: hospital-7.",
		"#time-plot":               "Round 2: check_in 1 min 0 s, submit 8 min 50 s, recovery 10.0 s",
		"#dropout-plot":            "Round 1: published, 57 of 60 dropped out",
		"#credit-period":           "Samples in rounds 1 to 2, as in fedledger audit statement --rounds 1-2",
		"#credits li:nth-child(2)": markupName + "1,250 + 1,250",
	} {
		browser.WaitForText(ctx, t, selector, expected)
	}
	counts := browser.Evaluate[[]int](ctx, t,
		`["#credits li", ".cell.connected", "#time-plot rect", "#dropout-plot rect.aborted", "img"].map(
		(selector) => [...document.querySelectorAll(selector)]
			.filter((element) => element.getBoundingClientRect().height > 0).length)`)
	if expected := []int{60, 58, 6, 1, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the visible hospitals, connected cells, time bars, aborted bars and images number %v, expected %v",
			counts, expected)
	}
	if browser.Evaluate[bool](ctx, t, "document.documentElement.scrollWidth > document.documentElement.clientWidth") {
		t.Error("the page scrolls horizontally")
	}

	requireSuccess(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("[name=workstation]"), "workstation-1"),
		chromedp.SendKeys(chromedp.CSS("[name=round]"), "1"), chromedp.Click(chromedp.CSS("form button"))))
	browser.WaitForText(ctx, t, "#receipt", "workstation-1 of "+markupName+" is credited in round 1 with 1,250 samples")
	requireSuccess(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("[name=workstation]"), "0"),
		chromedp.Click(chromedp.CSS("form button"))))
	browser.WaitForText(ctx, t, "#receipt", "No receipt: \"workstation-10\"")

	requirePolicyEnforced(ctx, t)

	ledger.changeStatus(func(status *protocol.Status) {
		for index := 40; index < 60; index++ {
			status.Peers[index].IsConnected = false
		}
	})
	browser.WaitForText(ctx, t, "#problem", "39 of 60 validators are connected, expected at least 40")
	ledger.server.Close()
	browser.WaitForText(ctx, t, ".stale #readiness", "No answer")
	browser.WaitForText(ctx, t, "#problem", "Last updated 2")
}

// requirePolicyEnforced checks that the browser refuses the page other origins and markup from strings.
func requirePolicyEnforced(ctx context.Context, t *testing.T) {
	var requestCount atomic.Int64
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
	}))
	defer otherOrigin.Close()
	browser.Evaluate[bool](ctx, t, `Promise.allSettled([fetch("`+otherOrigin.URL+`"),
		Object.assign(new Image(), {src: "`+otherOrigin.URL+`"}).decode()]).then(() => true)`)
	if requestCount.Load() != 0 {
		t.Errorf("another origin got %d requests, expected 0", requestCount.Load())
	}
	if browser.Evaluate[bool](ctx, t, `try { document.createElement("p").innerHTML = "<b>"; true } catch { false }`) {
		t.Error("innerHTML accepts a string")
	}
}
