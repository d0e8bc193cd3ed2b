package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestSuppressedPointsAndBandsOfACurveAreMarkedInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	ledger := newQueryLedger(t)
	renderCurve := func(rows string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/api/query" {
				ledger.server.Config.Handler.ServeHTTP(writer, request)
				return
			}
			fmt.Fprintf(writer, `{"note": "", "tables": [{"question": "death", "name": "survival curve",
				"keys": ["days"], "group_key_count": 0, "statistics": ["survival"], "rows": [%s]}]}`, rows)
		}))
		t.Cleanup(server.Close)
		requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(server.URL)))
		browser.WaitForText(ctx, t, "#query-plots svg", "days")
		return browser.Evaluate[string](ctx, t, `document.querySelector("#query-plots").innerHTML`)
	}
	const exactRow = `{"labels": ["60"], "values": [{"value": 0.6}]}`
	exactFigure := renderCurve(exactRow)
	checkFigure := func(rows string) error {
		if renderCurve(rows) == exactFigure {
			return fmt.Errorf("the rows %s have the same figure as the exact row %s", rows, exactRow)
		}
		return nil
	}
	requireSuccess(t, checkFigure(`{"labels": ["30"], "values": [{"value": 0.8}]}, `+exactRow))
	knownissue.ExpectFailure(t, "a suppressed point of a survival curve is drawn as the previous value", func() error {
		return checkFigure(`{"labels": ["30"], "values": [{"value": null, "suppressed": true}]}, ` + exactRow)
	})
	knownissue.ExpectFailure(t, "a band of a survival curve is drawn as an exact value", func() error {
		return checkFigure(`{"labels": ["60"], "values": [{"value": 0.6, "low": 0.45, "high": 0.75}]}`)
	})
}
