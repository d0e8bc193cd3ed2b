package dashboard

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/internal/wire"
)

// newQueryLedger has the answered queries "noisy" and "cohort", "open" without an answer, and "foreign", which the
// hospital has not joined.
func newQueryLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	random := rand.New(rand.NewPCG(1, 1))
	snapshot := &round.Snapshot{Membership: ledger.members}
	files := map[wire.Digest][]byte{}
	content := strings.NewReplacer("bin_width = 150", "bin_width = 50", `kind = "count"`,
		"kind = 'count'\nname = '<img src=x>'").Replace(querytest.AllKinds)
	for index, name := range []string{"noisy", "cohort", "open", "foreign"} {
		definition := querytest.Parse(querytest.Exact + content)
		sums := querytest.ComputeSums(definition, querytest.DrawRows(random, 1500))
		file := querytest.NewResult(definition, sums)
		if name == "noisy" {
			definition = querytest.Parse(querytest.Differential + content)
			file = querytest.NewNoisyResult(definition, sums, 5, random)
		}
		files[wire.HashBytes(file)] = file
		study := membership.Study{Terms: &membership.Terms{Study: membership.StudyID(1 + index), Plan: membership.Plan{
			Name: name, Participants: []string{"hospital-0"}, Query: &membership.Query{Definition: definition.Encode()},
		}}}
		study.Terms.Manifest = wire.HashBytes(wire.Encode(definition.NewManifest()))
		study.Consents = map[string]membership.Consent{"hospital-0": {HasLeft: name == "foreign"}}
		snapshot.Membership.PutStudy(study)
		snapshot.StudyStates = append(snapshot.StudyStates, wire.NewImmutable(round.StudyState{
			Model: wire.HashBytes(file), Models: []protocol.RetainedModel{{IsTrained: name != "open"}},
		}))
	}
	ledger.adjustInspection = func(inspection *core.Inspection) {
		inspection.Snapshot = snapshot
		inspection.LoadArtifact = func(digest wire.Digest) []byte { return files[digest] }
	}
	return ledger
}

func TestOnlyJoinedAndAnsweredQueriesAreServed(t *testing.T) {
	ledger := newQueryLedger(t)
	for name, expected := range map[string]int{
		"cohort": http.StatusOK, "open": http.StatusNotFound, "foreign": http.StatusNotFound, "": http.StatusNotFound,
	} {
		actual, body := ledger.sendRequest(t, http.MethodGet, "localhost", "/api/query?name="+name)
		if actual != expected || strings.Contains(body, `"suppressed":true`) != (name == "cohort") {
			t.Errorf("query %q: status %d, expected %d; body %.200s", name, actual, expected, body)
		}
	}
}

func TestQueryWithAnotherManifestHasNoAnswer(t *testing.T) {
	ledger := newQueryLedger(t)
	adjustInspection := ledger.adjustInspection
	ledger.adjustInspection = func(inspection *core.Inspection) {
		adjustInspection(inspection)
		inspection.Snapshot.Membership.GetStudy(1).Terms.Manifest = wire.Digest{1}
	}
	status, body := ledger.sendRequest(t, http.MethodGet, "localhost", "/api/query?name=noisy")
	if status != http.StatusUnprocessableEntity || !strings.Contains(body, "manifest is not that") {
		t.Errorf("status %d with body %.200q, expected a refusal of the manifest", status, body)
	}
}

func TestQueriesInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newQueryLedger(t).server.URL)))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#query-name": "cohort", "#query-note": "A count is below 10", "#query-plots": "arm B",
		"#query-tables": "<img src=x>: count",
	})
	checkElements := func() {
		counts := browser.Evaluate[[]int](ctx, t, `[
			...["#query-name option", "#query-plots .line", "#queries img"].map(
				(selector) => document.querySelectorAll(selector).length),
			document.querySelector("#queries").outerHTML.split("NaN").length - 1,
			document.documentElement.scrollWidth - document.documentElement.clientWidth]`)
		if expected := []int{2, 4, 0, 0, 0}; !slices.Equal(counts, expected) {
			t.Errorf("the options, lines, images, NaNs and overflowing pixels number %v, expected %v", counts, expected)
		}
	}
	checkElements()
	browser.Evaluate[bool](ctx, t, `Object.assign(document.querySelector("#query-name"), {value: "noisy"})
		.dispatchEvent(new Event("change"))`)
	browser.WaitForText(ctx, t, "#query-note", "The values have noise")
	checkElements()
}

func TestLightGatewayDoesNotDenyAJoinedQuery(t *testing.T) {
	ledger := newQueryLedger(t)
	ledger.restartAsLightGateway()
	status, body := ledger.sendRequest(t, http.MethodGet, "localhost", "/api/query?name=cohort")
	if expected := "fedledger query result"; status != http.StatusConflict || !strings.Contains(body, expected) {
		t.Errorf("status %d with body %q, expected %d with %q", status, body, http.StatusConflict, expected)
	}
}
