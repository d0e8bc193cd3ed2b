package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/browser"
)

func TestPastRoundsAndCommitteeChangeInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newTestLedger(t, 4)
	ledger.abortReason = "workstation-0 has neighbors that were credited in 1 other hospitals, expected at least 2"
	ledger.endRound(auditlog.OutcomeAborted, 0, 1)
	ledger.aggregateNorm = 300
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#missing-title":                "round 2",
		"#last-abort":                   "1 of the last 2 rounds aborted or failed, most recently round 1",
		"#rounds tbody tr:nth-child(1)": "published401 min 0 s8 min 50 s10.0 s30%",
		"#rounds tbody tr:nth-child(2)": "a healthy workstation (" + ledger.abortReason,
	})
	requireSuccess(t, chromedp.Do(ctx, chromedp.Focus(chromedp.CSS("#round-2")), chromedp.KeyEvent(kb.ArrowDown)))
	browser.WaitForText(ctx, t, "#missing", "dropped out workstation-3")

	ledger.changeStatus(func(status *protocol.Status) { status.IsReady = false })
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	browser.WaitForTexts(ctx, t, map[string]string{"#round-3": "3", "#readiness.warning": "Catching up"})
	browser.WaitForText(ctx, t, "#missing-title", "round 1")
	if actual := browser.Evaluate[string](ctx, t, "document.activeElement.id"); actual != "round-1" {
		t.Errorf("after a new round the focus is on %q, expected round-1", actual)
	}

	ledger.changeStatus(func(status *protocol.Status) {
		status.IsReady = true
		status.Epoch = 2
		status.Quorum = 4
		status.Peers = status.Peers[:3]
		ledger.members.Hospitals = ledger.members.Hospitals[:3]
		for _, name := range []string{"University Hospital Hamburg North", "University Hospital Hamburg South"} {
			status.Peers = append(status.Peers, protocol.PeerHealth{Hospital: name, IsConnected: true, Round: 4})
			ledger.members.Hospitals = append(ledger.members.Hospitals, membership.Hospital{Name: name})
		}
	})
	requireSuccess(t, chromedp.Do(ctx, chromedp.Click(chromedp.CSS("#follow-latest"))))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#missing-title":           "round 3",
		"#readiness.connected":     "Ready",
		"#ledger":                  "Epoch 2",
		"#committee-size":          "of 5 connected · 1 more may fail",
		"#credits .own":            "hospital-0 this hospital",
		"#credits li:nth-child(5)": "University Hospital Hamburg South",
		"#credits li:nth-child(6)": "hospital-3 removed",
	})
	for _, widthPixels := range []int64{1280, 360} {
		requireSuccess(t, chromedp.Do(ctx, chromedp.EmulateViewport(widthPixels, 800)))
		if browser.Evaluate[bool](ctx, t, `[...document.querySelectorAll("html, #credits .name")].some(
			(element) => element.scrollWidth > element.clientWidth)`) {
			t.Errorf("at %d pixels, a name is truncated or the page scrolls horizontally", widthPixels)
		}
	}
}

func TestExpiredSessionReloadsThePageInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newTestLedger(t, 4)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForText(ctx, t, "#readiness", "Ready")
	// Only a reload restores fetch, and so shows the next round.
	browser.Evaluate[bool](ctx, t, `new Promise((resolve) => {
		let isArmed = false;
		window.fetch = async () => {
			if (isArmed) return new Response("", { status: 401 });
			isArmed = true;
			resolve(true);
			throw new Error("offline");
		};
	})`)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	browser.WaitForTexts(ctx, t, map[string]string{"#round": "Round 2", "#readiness": "Ready"})
}

func TestHiddenTabInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newTestLedger(t, 4)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForText(ctx, t, "#readiness", "Ready")
	browser.Evaluate[bool](ctx, t, `!!(window.otherTab = window.open("about:blank"))`)
	browser.WaitForText(ctx, t, ".stale #problem", "a hidden tab does not refresh. Last updated 2")
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	// Timers run in order, so a poll that was scheduled with its interval of 1 s would precede this one.
	requestCount := browser.Evaluate[int](ctx, t, `new Promise((resolve) => {
		const originalFetch = window.fetch;
		let count = 0;
		window.fetch = (...parameters) => { count++; return originalFetch(...parameters); };
		setTimeout(() => resolve(count), 1001);
	})`)
	if requestCount != 0 {
		t.Errorf("the hidden tab sent %d requests, expected 0", requestCount)
	}
	browser.Evaluate[bool](ctx, t, "!otherTab.close()")
	browser.WaitForTexts(ctx, t, map[string]string{"#round": "Round 2", "#readiness": "Ready"})
}
