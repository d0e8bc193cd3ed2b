package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestMembersRetryDelayDoublesOnlyWithinARound(t *testing.T) {
	const failureCount = 6
	for roundIncrement, expected := range map[uint64]time.Duration{
		0: 15750 * time.Millisecond,
		1: failureCount * retryDelay / 4,
	} {
		synctest.Test(t, func(t *testing.T) {
			var round uint64
			attemptCount := 0
			startedAt := time.Now()
			getRound := func() uint64 { return round }
			_, err := repeatUntilAgreed(t.Context(), getRound, func() (*protocol.Response, error) {
				round += roundIncrement
				if attemptCount++; attemptCount <= failureCount {
					return nil, errNoAgreement
				}
				return &protocol.Response{}, nil
			})
			if actual := time.Since(startedAt); err != nil || actual != expected {
				t.Errorf("roundIncrement=%d: error %v after %v, expected nil after %v",
					roundIncrement, err, actual, expected)
			}
		})
	}
}
