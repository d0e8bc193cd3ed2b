package dashboard

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/query/answer"
	"tavora.example/fedledger/internal/testing/browser"
)

// showTable opens a page whose query has one table, with the JSON of rows.
func showTable(ctx context.Context, t *testing.T, name, statistic string, rows ...string) {
	ledger := newQueryLedger(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/api/query" {
			ledger.server.Config.Handler.ServeHTTP(writer, request)
			return
		}
		fmt.Fprintf(writer, `{"note": "shown", "tables": [{"question": %[1]q, "name": %[1]q, "keys": ["days"],
			"group_key_count": 0, "statistics": [%q], "rows": [%s]}]}`, name, statistic, strings.Join(rows, ","))
	}))
	t.Cleanup(server.Close)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(server.URL)))
	browser.WaitForText(ctx, t, "#query-note", "shown")
}

func formatRow(label, value string) string {
	return fmt.Sprintf(`{"labels": [%q], "values": [{%s}]}`, label, value)
}

// requirePaths compares each path of the plot, in the units of its axes and by class.
func requirePaths(ctx context.Context, t *testing.T, expected map[string]string) {
	t.Helper()
	actual := browser.Evaluate[map[string]string](ctx, t, `(() => {
		const plot = document.querySelector("#query-plots svg");
		const createScale = (selector, attribute, offset) => {
			const [first, second] = [...plot.querySelectorAll(selector)]
				.map((tick) => [tick.getAttribute(attribute) - offset, Number(tick.textContent)]);
			const slope = (second[1] - first[1]) / (second[0] - first[0]);
			return (pixel) => Number((first[1] + (pixel - first[0]) * slope).toFixed(3)) + 0;
		};
		const getX = createScale("text[text-anchor=middle]", "x", 0);
		const getY = createScale("text[text-anchor=end]", "y", 4);
		return Object.fromEntries([...plot.querySelectorAll("path")].map((path) => [path.classList[0],
			path.getAttribute("d").replace(/([\d.]+),([\d.]+)/g, (_, x, y) => getX(x) + "," + getY(y))]));
	})()`)
	if !maps.Equal(actual, expected) {
		t.Errorf("the paths are %q, expected %q", actual, expected)
	}
}

func TestSuppressedPointsAndBandsOfACurveAreMarkedInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	showTable(ctx, t, answer.SurvivalTable, "survival", formatRow("30", `"value": null, "suppressed": true`),
		formatRow("60", `"value": 0.6, "low": 0.45, "high": 0.75`), formatRow("90", `"value": null`))
	requirePaths(ctx, t, map[string]string{
		"line": "M0,1 30,1M60,0.6 90,0.6", "interval": "M60,0.45 90,0.45 90,0.75 60,0.75Z",
		"unknown": "M30,0 60,0 60,1 30,1ZM90,0 120,0 120,1 90,1Z",
	})
	showTable(ctx, t, answer.SurvivalTable, "survival",
		formatRow("30", `"value": 0.8`), formatRow("60", `"value": 0.6`))
	requirePaths(ctx, t, map[string]string{"line": "M0,1 30,1L30,0.8 60,0.8L60,0.6 90,0.6"})
}

func TestSuppressedBinsAndBandsOfAHistogramAreMarkedInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	const band, small = `"value": 15, "low": 10, "high": 19`, `"value": null, "low": 1, "high": 9, "suppressed": true`
	showTable(ctx, t, answer.HistogramTable, "count",
		formatRow("[0, 10)", small), formatRow("[10, 20)", band), formatRow("(missing)", band))
	requirePaths(ctx, t, map[string]string{
		"line": "M10,15 20,15", "interval": "M10,10 20,10 20,19 10,19Z", "unknown": "M0,1 10,1 10,9 0,9Z",
	})
	browser.WaitForText(ctx, t, "#query-plots .legend", "Without a value: 15 (10 to 19)")
	if caption := browser.Evaluate[string](ctx, t,
		`document.querySelector("#query-plots figcaption").textContent`); caption != "histogram" {
		t.Errorf("the caption is %q, expected the name once", caption)
	}

	showTable(ctx, t, "count", "count", slices.Repeat([]string{formatRow("1", small)}, 501)...)
	browser.WaitForTexts(ctx, t, map[string]string{
		"#query-table-0 tr:nth-child(500)": "suppressed (1 to 9)",
		"#query-tables":                    "500 of 501 rows. 'fedledger query result cohort --csv' prints all",
	})
}

func TestLabelsHaveEnoughContrastInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newStudiesLedger(t).getURL())))
	browser.WaitForText(ctx, t, "#studies", "invited")
	for _, scheme := range []string{"light", "dark"} {
		labels := browser.Evaluate[[]string](ctx, t, `(() => {
			document.documentElement.style.colorScheme = "`+scheme+`";
			const context = document.createElement("canvas").getContext("2d");
			const getLuminance = (color) => {
				context.fillStyle = color;
				context.fillRect(0, 0, 1, 1);
				const channels = [...context.getImageData(0, 0, 1, 1).data].map((value) => value / 255)
					.map((value) => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
				return 0.05 + 0.2126 * channels[0] + 0.7152 * channels[1] + 0.0722 * channels[2];
			};
			return [...document.querySelectorAll(".tag, .badge, #problem b")].filter((label) => {
				const ratio = getLuminance(getComputedStyle(label).color) /
					getLuminance(getComputedStyle(label.closest(".tag, .badge, li")).backgroundColor);
				return Math.max(ratio, 1 / ratio) < 4.5;
			}).map((label) => label.textContent);
		})()`)
		if len(labels) > 0 {
			t.Errorf("the labels %q have a contrast below 4.5:1 in the %s scheme", labels, scheme)
		}
	}
}
