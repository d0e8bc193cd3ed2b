package dashboard

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
)

// A budget is approved as an epsilon, which grows about as the square root of rho.
func TestSpentBudgetIsNotUnderstatedInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	checkBudget := func(state round.StudyState) error {
		ledger := newStudiesLedger(t)
		var inspection core.Inspection
		ledger.adjustInspection(&inspection)
		inspection.Snapshot.StudyStates[0] = wire.NewImmutable(state)
		settings := inspection.Membership.Settings
		spentEpsilon := differential.FormatEpsilon(state.SpentRho, settings.GetDelta())
		maxEpsilon := differential.FormatEpsilon(settings.MaxRho, settings.GetDelta())
		requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
		browser.WaitForText(ctx, t, "#study-1", "lung")
		notes := browser.Evaluate[string](ctx, t,
			`document.querySelector("#study-1").closest("tr").lastElementChild.textContent`)
		match := regexp.MustCompile(`(\d+)%`).FindStringSubmatch(notes)
		if match == nil && strings.Contains(notes, "epsilon") {
			return nil
		} else if match == nil {
			t.Fatalf("the notes are %q, expected a percentage or an epsilon", notes)
		}
		percentage, err := strconv.ParseFloat(match[1], 64)
		requireSuccess(t, err)
		if percentage < math.Floor(100*spentEpsilon/maxEpsilon) {
			return fmt.Errorf("the notes are %q for epsilon %v of %v", notes, spentEpsilon, maxEpsilon)
		}
		return nil
	}
	requireSuccess(t, checkBudget(round.StudyState{SpentRho: differential.One}))
	knownissue.ExpectFailure(t, "the page states the spent fraction of rho as that of the privacy budget",
		func() error { return checkBudget(round.StudyState{SpentRho: differential.One / 4}) })
}
