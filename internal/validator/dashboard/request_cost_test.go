package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func TestAnswerIsComputedOnce(t *testing.T) {
	ledger := newQueryLedger(t)
	adjustInspection := ledger.adjustInspection
	var loadCount atomic.Int32
	ledger.adjustInspection = func(inspection *core.Inspection) {
		adjustInspection(inspection)
		loadArtifact := inspection.LoadArtifact
		inspection.LoadArtifact = func(digest wire.Digest) []byte {
			loadCount.Add(1)
			return loadArtifact(digest)
		}
	}
	_, expected := ledger.sendRequest(t, http.MethodGet, "localhost", "/api/query?name=noisy")
	for range 3 {
		status, actual := ledger.sendRequest(t, http.MethodGet, "localhost", "/api/query?name=noisy")
		if status != http.StatusOK || actual != expected {
			t.Fatalf("status %d with body %.100q, expected the first answer", status, actual)
		}
	}
	if loadCount.Load() != 1 {
		t.Errorf("4 requests have loaded the result %d times, expected once", loadCount.Load())
	}
}

// Clients that give up must not leave their inspections to pile up in a stalled event loop.
func TestRequestsOfOneRouteQueueFewInspections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inspectionCount atomic.Int32
		handler := NewHandler(Config{Inspect: func(func(*core.Inspection)) { inspectionCount.Add(1) }})
		var requests sync.WaitGroup
		sendRequest := func(path string) {
			ctx, cancel := context.WithTimeout(t.Context(), inspectionTimeout/10)
			defer cancel()
			handler.ServeHTTP(httptest.NewRecorder(),
				httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil))
		}
		for range 3 {
			for range 100 {
				requests.Go(func() { sendRequest("/api/state") })
			}
			requests.Wait()
		}
		stateCount := inspectionCount.Load()
		sendRequest("/healthz")
		if stateCount > 8 || inspectionCount.Load() != stateCount+1 {
			t.Errorf("300 requests have queued %d inspections and a probe %d, expected at most 8 and 1",
				stateCount, inspectionCount.Load()-stateCount)
		}
	})
}

func TestAnswersAreComputedOneAtATimeAndEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache answerCache
		var requests sync.WaitGroup
		body := make([]byte, maxCachedAnswerBytes/2)
		start := time.Now()
		for index := range 20 {
			requests.Go(func() {
				cache.computeOnce(t.Context(), answerKey{study: membership.StudyID(index % 2)}, func() *answerResponse {
					time.Sleep(time.Second)
					return &answerResponse{body: body}
				})
			})
		}
		requests.Wait()
		if elapsed := time.Since(start); elapsed != 2*time.Second {
			t.Errorf("20 requests for 2 answers of 1 s each take %v, expected 2 s", elapsed)
		}
		for id := range membership.StudyID(10) {
			cache.computeOnce(t.Context(), answerKey{study: id}, func() *answerResponse {
				return &answerResponse{body: body}
			})
		}
		if len(cache.answers) != 3 || cache.findResponse(answerKey{study: 9}) == nil {
			t.Errorf("the cache has %d answers, expected the latest 3", len(cache.answers))
		}
	})
}
