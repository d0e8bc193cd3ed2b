package dashboard

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/wire"
)

// A budget is approved as an epsilon, which grows about as the square root of rho.
func TestSpentBudgetIsNotUnderstatedInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newStudiesLedger(t)
	var inspection core.Inspection
	ledger.adjustInspection(&inspection)
	const spentRho = differential.One / 4
	inspection.Snapshot.StudyStates[0] = wire.NewImmutable(round.StudyState{SpentRho: spentRho, AbortedRho: spentRho})
	formatEpsilon := func(rho differential.Decimal) float64 {
		return differential.FormatEpsilon(rho, inspection.Membership.Settings.GetDelta())
	}
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForText(ctx, t, "#studies tr:has(#study-1)", fmt.Sprintf("epsilon %g of %g spent, or up to %g at",
		formatEpsilon(spentRho), formatEpsilon(differential.One), formatEpsilon(2*spentRho)))
}
