package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// browserTimeout only ends a test that is stuck.
const browserTimeout = 3 * time.Minute

func startBrowser(t *testing.T) context.Context {
	var path string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, _ = exec.LookPath(name); path != "" {
			break
		}
	}
	if path == "" && os.Getenv("CI") == "true" {
		t.Fatal("CI=true requires chromium on the PATH")
	} else if path == "" {
		t.Skip("the dashboard's browser test needs chromium, chromium-browser or google-chrome on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 1000),
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserTimeout))
	for _, name := range []string{
		"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root otherwise.
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	return ctx
}

func evaluateScript[T any](ctx context.Context, t *testing.T, expression string) T {
	t.Helper()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	requireSuccess(t, err)
	return value
}

// waitForText waits until selector matches an element whose text contains expected.
func waitForText(ctx context.Context, t *testing.T, selector, expected string) {
	t.Helper()
	script := `[...document.querySelectorAll("` + selector + `")].slice(0, 1).map((element) => element.textContent)`
	var actual []string
	for {
		texts, err := chromedp.Run(ctx, chromedp.Evaluate[[]string](script))
		if err != nil {
			t.Fatalf("%s has text %q, expected %q: %v", selector, actual, expected, err)
		}
		actual = texts
		if len(actual) > 0 && strings.Contains(actual[0], expected) {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func waitForTexts(ctx context.Context, t *testing.T, expectedBySelector map[string]string) {
	t.Helper()
	for selector, expected := range expectedBySelector {
		waitForText(ctx, t, selector, expected)
	}
}

func TestDashboardInBrowser(t *testing.T) {
	t.Parallel()
	ctx, ledger := startBrowser(t), newTestLedger(t, 60)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.server.URL)))
	waitForText(ctx, t, "#credit-period", "No ended round yet")

	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
	ledger.endRound(auditlog.OutcomeAborted, 1)
	ledger.changeStatus(func(status *protocol.Status) {
		round := &status.Rounds[2]
		status.Phase, round.RosterAt, round.RosterCount, round.CreditedCount = protocol.PhaseSubmit, status.Time, 58, 31
		status.Peers[1].IsConnected, status.Peers[7].Round = false, 1
	})
	for selector, expected := range map[string]string{
		"#round":                   "Round 3",
		"#phases .active":          "31 of 58 credited",
		"#phases .done":            "58 of 60 checked in",
		"#last-result":             "Round 2 aborted",
		"#readiness":               "Round aborted",
		"#identity":                markupName,
		"#committee-size":          "19 more may fail",
		"#quorum-meter":            "quorum 40",
		"#unhealthy-peers":         "Disconnected: " + markupName + ". Lagging: hospital-7.",
		"#time-plot":               "Round 2: check_in 1 min 0 s, submit 8 min 50 s, recovery 10.0 s",
		"#dropout-plot":            "Round 1: published, 57 of 60 dropped out",
		"#credit-period":           "rounds 1 to 2, closed 2030-01-01 00:09 to 2030-01-01 00:19 UTC",
		"#credits li:nth-child(2)": markupName + "1 + 1",
	} {
		waitForText(ctx, t, selector, expected)
	}
	counts := evaluateScript[[]int](ctx, t,
		`["#credits li", ".cell.connected", "#time-plot rect", "#dropout-plot rect.aborted", "img"].map(
		(selector) => [...document.querySelectorAll(selector)]
			.filter((element) => element.getBoundingClientRect().height > 0).length)`)
	if expected := []int{60, 58, 6, 1, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the visible hospitals, connected cells, time bars, aborted bars and images number %v, expected %v",
			counts, expected)
	}
	if evaluateScript[bool](ctx, t, "document.documentElement.scrollWidth > document.documentElement.clientWidth") {
		t.Error("the page scrolls horizontally")
	}

	requireSuccess(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("[name=workstation]"), "workstation-1"),
		chromedp.SendKeys(chromedp.CSS("[name=round]"), "1"), chromedp.Click(chromedp.CSS("form button"))))
	waitForText(ctx, t, "#receipt", "workstation-1 of "+markupName+" is credited in round 1 with 1,250 samples")
	requireSuccess(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("[name=workstation]"), "0"),
		chromedp.Click(chromedp.CSS("form button"))))
	waitForText(ctx, t, "#receipt", "No receipt: \"workstation-10\"")

	requirePolicyEnforced(ctx, t)

	ledger.changeStatus(func(status *protocol.Status) {
		for index := 40; index < 60; index++ {
			status.Peers[index].IsConnected = false
		}
	})
	waitForText(ctx, t, "#problem", "39 of 60 validators are connected, expected at least 40")
	ledger.server.Close()
	waitForText(ctx, t, ".stale #readiness", "No answer")
	waitForText(ctx, t, "#problem", "Last updated 2")
}

// requirePolicyEnforced checks that the browser refuses the page other origins and markup from strings.
func requirePolicyEnforced(ctx context.Context, t *testing.T) {
	var requestCount atomic.Int64
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
	}))
	defer otherOrigin.Close()
	evaluateScript[bool](ctx, t, `Promise.allSettled([fetch("`+otherOrigin.URL+`"), Object.assign(new Image(), {src: "`+
		otherOrigin.URL+`"}).decode()]).then(() => true)`)
	if requestCount.Load() != 0 {
		t.Errorf("another origin got %d requests, expected 0", requestCount.Load())
	}
	if evaluateScript[bool](ctx, t, `try { document.createElement("p").innerHTML = "<b>"; true } catch { false }`) {
		t.Error("innerHTML accepts a string")
	}
}
