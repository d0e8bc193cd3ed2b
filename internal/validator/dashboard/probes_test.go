package dashboard

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/protocol"
)

func TestReadinessNamesAnIncompleteLog(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.status.MissingEntryCount = 7
	code, body := ledger.sendRequest(t, http.MethodGet, "", "/readyz")
	if expected := "fetching 7 log entries"; code != http.StatusOK || !strings.Contains(body, expected) {
		t.Errorf("/readyz = %d %q, expected 200 with %q", code, body, expected)
	}
}

func TestProbeHandlerServesOnlyHealthChecks(t *testing.T) {
	ledger := newTestLedger(t, 4)
	checkResponse := func(path string, expectedCode int, expectedBody string) {
		t.Helper()
		recorder := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, "http://balancer.example"+path, nil)
		NewProbeHandler(ledger.inspect).ServeHTTP(recorder, request)
		if recorder.Code != expectedCode || recorder.Body.String() != expectedBody+"\n" {
			t.Errorf("%s = %d %q, expected %d %q", path, recorder.Code, recorder.Body, expectedCode, expectedBody)
		}
	}
	checkResponse("/readyz", http.StatusOK, "ready")
	for _, path := range []string{"/", "/metrics", "/api/state", "/api/receipt?round=1&workstation=a"} {
		checkResponse(path, http.StatusNotFound, "404 page not found")
	}
	ledger.changeStatus(func(status *protocol.Status) { status.AwaitedHospitals = []string{"north"} })
	checkResponse("/readyz", http.StatusServiceUnavailable, "not ready")
	checkResponse("/healthz", http.StatusOK, "ok")
}
