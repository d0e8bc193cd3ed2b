package validator

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/testing/memorynet"
)

// sendUnfinishedRequests sends request on count connections that stay open for a minute. It returns how many handlers
// have started at once, and how many still run at the end.
func sendUnfinishedRequests(t *testing.T, request string, count int) (startedCount, runningCount int32) {
	synctest.Test(t, func(t *testing.T) {
		var started, running atomic.Int32
		address := memorynet.NewAddress()
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			started.Add(1)
			running.Add(1)
			defer running.Add(-1)
			_, _ = io.Copy(io.Discard, request.Body)
		})
		defer startHTTPServer(memorynet.Listen(address, 0), handler)()
		for range count {
			go func() {
				connection, err := memorynet.DialContext(t.Context(), "tcp", address)
				if err != nil {
					return
				}
				defer func() { _ = connection.Close() }()
				_, _ = io.WriteString(connection, request)
				<-t.Context().Done()
			}()
		}
		time.Sleep(time.Second)
		startedCount = started.Load()
		time.Sleep(time.Minute)
		runningCount = running.Load()
	})
	return startedCount, runningCount
}

func TestUnfinishedRequestsAreBoundedInTimeSizeAndNumber(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n"
	if started, running := sendUnfinishedRequests(t, request+"\r\n", 8); started != 8 || running != 0 {
		t.Errorf("of 8 requests without their body, %d start and %d run after a minute, expected 8 and 0",
			started, running)
	}
	cookie := "Cookie: " + strings.Repeat("a", 100<<10) + "\r\n\r\n"
	if started, _ := sendUnfinishedRequests(t, request+cookie, 1); started != 0 {
		t.Error("a header of 100 KiB is accepted")
	}
	if started, _ := sendUnfinishedRequests(t, request+"\r\n", 600); started > 512 {
		t.Errorf("%d connections are served at once, expected at most 512", started)
	}
}
