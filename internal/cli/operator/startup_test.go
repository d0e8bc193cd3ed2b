package operator

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestQueryWaitsOnlyForAStartingProcess(t *testing.T) {
	closedPort := fmt.Errorf("dial: %w", syscall.ECONNREFUSED)
	catchingUp := &protocol.Refusal{Code: protocol.RefusalUnavailable}
	for _, test := range []struct {
		failure                           error
		failureDuration, expectedDuration time.Duration
	}{
		{closedPort, time.Second, time.Second},
		{closedPort, time.Hour, listenTimeout},
		{catchingUp, 10 * time.Second, 10 * time.Second},
		{catchingUp, time.Hour, catchUpTimeout},
		{&protocol.Refusal{Code: protocol.RefusalInvalid}, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			_, err := retryDuringStartup(t.Context(), func() (*protocol.Response, error) {
				if time.Since(startedAt) < test.failureDuration {
					return nil, test.failure
				}
				return &protocol.Response{}, nil
			})
			duration := time.Since(startedAt)
			if duration != test.expectedDuration || errors.Is(err, test.failure) != (duration < test.failureDuration) {
				t.Errorf("%+v: the query returned %v after %v", test, err, duration)
			}
		})
	}
}
