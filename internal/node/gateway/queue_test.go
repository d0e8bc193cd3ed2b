package gateway

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
)

func TestQueueIsTooSlowOnlyAtALowRate(t *testing.T) {
	const parameterCount, earlierCount, megabyte = 5_000_000, 50, 1_000_000
	for _, test := range []struct {
		waitTime                    time.Duration
		completeCount, partialBytes int
		expected                    bool
	}{
		{5 * time.Second, 0, 0, false},
		{8 * time.Second, 4, 19 * megabyte, true},  // 100 Mbit/s
		{8 * time.Second, 14, 19 * megabyte, true}, // Just below 300 Mbit/s
		{8 * time.Second, 15, 1 * megabyte, false}, // Just above
		{30 * time.Second, 180, 0, false},          // A large hospital at 1 Gbit/s
	} {
		gateway := &Gateway{
			Config:    Config{Round: &round.Context{Layout: dispersal.NewLayout(parameterCount, 4)}},
			histories: []history{{arrivalCount: earlierCount}},
			members:   []*Member{{state: memberUploading, upload: &Upload{}}},
		}
		queued := &Member{
			requestedAt: time.Unix(1000, 0),
			queue:       queueEntry{timeout: 6 * time.Second, initialBytes: gateway.countReceivedBytes(0)},
		}
		gateway.histories[0].arrivalCount += test.completeCount
		gateway.members[0].upload.receivedBytes.Store(int64(test.partialBytes))
		if actual := gateway.isQueueTooSlow(queued, queued.requestedAt.Add(test.waitTime)); actual != test.expected {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}
