package dashboard

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/protocol"
)

func TestOnlyReadsWithKnownHostAreServed(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for host, expected := range map[string]int{
		"localhost":                      200,
		"LOCALHOST:9000":                 200,
		"127.0.0.1:7480":                 200,
		"[::1]:7480":                     200,
		"validator.example:7480":         200,
		"rebound.example:7480":           403,
		"localhost.rebound.example":      403,
		"127.0.0.1.rebound.example:7480": 403,
		":7480":                          403,
	} {
		for _, path := range []string{"/", "/api/state", "/metrics", "/healthz"} {
			if actual, _ := ledger.sendRequest(t, http.MethodGet, host, path); actual != expected {
				t.Errorf("%s with Host %q has status %d, expected %d", path, host, actual, expected)
			}
		}
	}
	if actual, _ := ledger.sendRequest(t, http.MethodPost, "", "/api/state"); actual != http.StatusMethodNotAllowed {
		t.Errorf("POST has status %d, expected 405", actual)
	}
}

func TestReadinessNamesTheReason(t *testing.T) {
	for expected, change := range map[string]func(*protocol.Status){
		"catching up":          func(status *protocol.Status) { status.IsReady = false },
		"not in the committee": func(status *protocol.Status) { status.Hospital = "" },
		"2 of 4 validators":    func(status *protocol.Status) { status.Peers[2].IsConnected = false },
	} {
		ledger := newTestLedger(t, 4)
		ledger.changeStatus(func(status *protocol.Status) { status.Peers[3].IsConnected = false })
		if statusCode, body := ledger.sendRequest(t, http.MethodGet, "", "/readyz"); statusCode != http.StatusOK {
			t.Errorf("/readyz with exactly a quorum = %d %q, expected 200", statusCode, body)
		}
		ledger.changeStatus(change)
		if statusCode, body := ledger.sendRequest(t, http.MethodGet,
			"", "/readyz"); statusCode != http.StatusServiceUnavailable || !strings.Contains(body, expected) {
			t.Errorf("/readyz = %d %q, expected 503 with %q", statusCode, body, expected)
		}
	}
}

func TestHealthFailsWhileEventLoopIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		NewHandler(Config{Inspect: func(func(*core.Inspection)) {}}).ServeHTTP(recorder,
			httptest.NewRequest(http.MethodGet, "http://localhost/healthz", nil))
		if recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("/healthz has status %d, expected 503", recorder.Code)
		}
	})
}

// newCredit returns the credit of contributions from testLedger.endRound.
func newCredit(hospital string, publishedCount, abortedCount, failedCount int) hospitalCredit {
	return hospitalCredit{
		hospital, publishedCount, abortedCount, failedCount,
		1250 * uint64(publishedCount), 1250 * uint64(abortedCount), 1250 * uint64(failedCount),
	}
}

func requireCredits(t *testing.T, ledger *testLedger, firstRound, lastRound uint64, expected ...hospitalCredit) {
	t.Helper()
	var actual struct {
		Results []roundResult
		Credits []hospitalCredit
	}
	_, body := ledger.sendRequest(t, http.MethodGet, "", "/api/state")
	requireSuccess(t, json.Unmarshal([]byte(body), &actual))
	if first, last := actual.Results[0].Round, actual.Results[len(actual.Results)-1].Round; first != firstRound ||
		last != lastRound || !slices.Equal(actual.Credits, expected) {
		t.Errorf("rounds %d to %d have credits %v, expected rounds %d to %d and %v",
			first, last, actual.Credits, firstRound, lastRound, expected)
	}
}

func TestCreditsCoverLatestRoundsAndFormerMembers(t *testing.T) {
	ledger := newTestLedger(t, 2)
	ledger.endRound(auditlog.OutcomePublished, 0, 1)
	ledger.endRound(auditlog.OutcomeAborted, 1)
	requireCredits(t, ledger, 1, 2, newCredit("hospital-0", 1, 0, 0), newCredit(markupName, 1, 1, 0))
	ledger.members.Hospitals = ledger.members.Hospitals[:1]
	for range historyRoundCount - 1 {
		ledger.endRound(auditlog.OutcomePublished, 0)
	}
	requireCredits(t, ledger, 2, historyRoundCount+1,
		newCredit("hospital-0", historyRoundCount-1, 0, 0), newCredit(markupName, 0, 1, 0))
}

func TestCreditsOfFailedRoundAreCountedSeparately(t *testing.T) {
	ledger := newTestLedger(t, 1)
	ledger.endRound(auditlog.OutcomeFailed, 0)
	requireCredits(t, ledger, 1, 1, newCredit("hospital-0", 0, 0, 1))
}

func TestOneRequestReadsBoundedEntries(t *testing.T) {
	t.Parallel()
	ledger := newTestLedger(t, 1)
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.endRound(auditlog.OutcomePublished, make([]int, maxEntriesPerRequest)...)
	var history history
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		if count := len(history.loadSummaries(ledger.log, 2, false)); count != expectedCount {
			t.Errorf("request %d covers %d rounds, expected %d", expectedCount, count, expectedCount)
		}
	}
}

func TestGapInLogEndsPeriodAndIsNoDenialOfCredit(t *testing.T) {
	ledger := newTestLedger(t, 1)
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.frontier.Append([]byte("the rest of round 2, which a snapshot skipped"))
	ledger.openRound()
	ledger.endRound(auditlog.OutcomePublished, 0)
	requireCredits(t, ledger, 3, 3, newCredit("hospital-0", 1, 0, 0))
	if statusCode, body := ledger.sendRequest(t, http.MethodGet,
		"", "/api/receipt?round=2&workstation=workstation-0"); statusCode != http.StatusConflict {
		t.Errorf("the lookup in the gap = %d %q, expected 409", statusCode, body)
	}
}

func TestReceiptLookupExplainsAbsence(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0)
	for _, test := range []struct {
		query      string
		statusCode int
		text       string
	}{
		{"round=1&workstation=workstation-0", 200, "c2sp.org/tlog-proof@v1"},
		{"round=1&workstation=workstation-1", 404, "was not credited in round 1"},
		{"round=2&workstation=workstation-0", 409, "in progress"},
		{"round=3&workstation=workstation-0", 409, "has not opened"},
		{"round=1&workstation=workstation-9", 400, "no workstation named"},
		{"round=0&workstation=workstation-0", 400, `round is "0"`},
		{"round=-1&workstation=workstation-0", 400, `round is "-1"`},
	} {
		if statusCode, body := ledger.sendRequest(t, http.MethodGet,
			"", "/api/receipt?"+test.query); statusCode != test.statusCode || !strings.Contains(body, test.text) {
			t.Errorf("%s = %d %q, expected %d with %q", test.query, statusCode, body, test.statusCode, test.text)
		}
	}
}

func TestTimingsOmitReplayedAndPartialRounds(t *testing.T) {
	getTime := func(seconds int) time.Time { return startTime.Add(time.Duration(seconds) * time.Second) }
	actual := listTimings([]protocol.RoundStatistics{
		{Round: 7, OpenedAt: getTime(0), RosterAt: getTime(0), ClosedAt: getTime(0), EndedAt: getTime(0)},
		{
			Round:       8,
			OpenedAt:    getTime(0),
			RosterAt:    getTime(0),
			SubmitDueAt: getTime(5),
			ClosedAt:    getTime(5),
			EndedAt:     getTime(6),
		},
		{
			Round:       9,
			OpenedAt:    getTime(6),
			RosterAt:    getTime(8),
			SubmitDueAt: getTime(14),
			ClosedAt:    getTime(15),
			EndedAt:     getTime(16),
		},
		{Round: 10, OpenedAt: getTime(16), CheckInDueAt: getTime(19), ClosedAt: getTime(20), EndedAt: getTime(20)},
		{Round: 11, OpenedAt: getTime(20), CheckInDueAt: getTime(21)},
	})
	if expected := []roundTiming{{9, 2, 7, 1}, {10, 4, 0, 0}}; !slices.Equal(actual, expected) {
		t.Errorf("timings = %v, expected %v", actual, expected)
	}
}
