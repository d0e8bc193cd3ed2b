package dashboard

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/browser"
)

// newLargeLedger has 60 validators, 540 members with names of 49 characters, and a whole history of rounds, in which
// the own workstation, with such a name too, earns nothing.
func newLargeLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 60)
	members := &ledger.members
	members.Workstations[0].Name = strings.Repeat("w", 49)
	for index := 60; index < 600; index++ {
		name := fmt.Sprintf("%s%03d", strings.Repeat("m", 46), index)
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: name, IsMember: true})
		members.Workstations = append(members.Workstations, membership.Workstation{Name: name, Hospital: name})
		ledger.memberGateways = append(ledger.memberGateways,
			protocol.PeerHealth{Hospital: name, IsConnected: index > 60, Round: historyRoundCount})
	}
	ledger.abortReason = "268 workstations were credited outside the 19 hospitals with the most, expected at least 410"
	for range historyRoundCount {
		ledger.endRound(auditlog.OutcomeAborted, 1, 599)
	}
	ledger.reports = map[uint32]protocol.FailureReport{
		0: {Round: historyRoundCount, Outcome: "late", Reason: "the round ended before the trainer returned a model"},
	}
	ledger.status.Rounds[historyRoundCount-1].Waits = []protocol.Wait{
		{Step: protocol.StepAbsence, Hospital: members.Hospitals[60].Name},
	}
	return ledger
}

func TestLargeConsortiumInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newLargeLedger(t).getURL())))
	browser.WaitForText(ctx, t, "#own-workstations", "before the trainer returned")
	const maxTabCount = 12
	if count := countTabsToReceiptField(ctx, t); count > maxTabCount {
		t.Errorf("the receipt field is %d presses of Tab away, expected at most %d", count, maxTabCount)
	}
	for _, widthPixels := range []int64{320, 390, 600, 768, 920, 1024, 1120, 1280} {
		requireSuccess(t, chromedp.Do(ctx, chromedp.EmulateViewport(widthPixels, 800)))
		overflowing := browser.Evaluate[[]string](ctx, t, `[...document.querySelectorAll("html, section, .scroller")]
			.filter((element) => element.scrollWidth > element.clientWidth)
			.map((element) => element.ariaLabel ?? element.tagName)`)
		if len(overflowing) > 0 {
			t.Errorf("at %d pixels, %q scroll horizontally", widthPixels, overflowing)
		}
		smallTargets := browser.Evaluate[[]string](ctx, t, `[...document.querySelectorAll("a, button, input")]
			.filter((element) => element.checkVisibility() && Math.min(element.offsetWidth, element.offsetHeight) < 44)
			.map((element) => element.id || element.textContent)`)
		if widthPixels <= 768 && len(smallTargets) > 0 {
			t.Errorf("at %d pixels, %q are smaller than 44 x 44", widthPixels, smallTargets[:min(5, len(smallTargets))])
		}
	}
	requireSuccess(t, chromedp.Do(ctx, chromedp.Click(chromedp.CSS("nav a:last-child")), chromedp.KeyEvent("M599")))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#credits li:only-child:has(.connected)": "m5990 + 180,000",
		"#members":                               "539 of 540 member gateways are connected",
		"#committee-size":                        "of 60 connected",
	})
	requireSuccess(t, chromedp.Do(ctx, chromedp.KeyEvent("<x>")))
	browser.WaitForText(ctx, t, "#no-credits", `No hospital's name contains "M599<x>".`)
}

func countTabsToReceiptField(ctx context.Context, t *testing.T) (count int) {
	for !browser.Evaluate[bool](ctx, t, `document.activeElement.name === "workstation"`) {
		requireSuccess(t, chromedp.Do(ctx, chromedp.KeyEvent(kb.Tab)))
		count++
	}
	return count
}
