package transfer_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// measureResumption returns the time from the end of a partition of duration until a request reaches the source.
func measureResumption(duration time.Duration) time.Duration {
	cluster := newCluster(100*mbit, true)
	isAsked := false
	cluster.validators[1].handleMessage = func(int, wire.Message) { isAsked = cluster.Elapsed >= duration }
	fetcher := transfer.NewFetcher(transfer.Inbox{
		Host: cluster.validators[0], Kind: wire.KindShardResponse,
		IsReachable: func(identity.PublicKey) bool { return true },
	})
	for !isAsked && cluster.Elapsed < time.Minute {
		fetcher.Update(transfer.Item{
			Request: wire.Message{Kind: wire.KindShardRequest}, SizeBytes: shardBytes, NeededCount: 1,
			Sources: cluster.keys[1:2],
		})
		cluster.RunFor(50 * time.Millisecond)
	}
	return cluster.Elapsed - duration
}

// The heartbeats do not show a partition of under 5 s. The close bound allows 2 s for the repetition of a request.
func TestFetchResumesWithoutBackoffAfterAnUndetectedPartition(t *testing.T) {
	const expected = 2 * transfer.StallTimeout
	var maxDelay time.Duration
	for duration := 100 * time.Millisecond; duration < 5*time.Second; duration += 400 * time.Millisecond {
		maxDelay = max(maxDelay, measureResumption(duration))
	}
	if maxDelay > 2*expected {
		t.Errorf("maxDelay is %v, expected at most one doubling of %v", maxDelay, expected)
	}
	knownissue.ExpectFailure(t, "a fetch backs off in a partition of under 5 s", func() error {
		if maxDelay > expected {
			return fmt.Errorf("a request is repeated %v after the partition, expected at most %v", maxDelay, expected)
		}
		return nil
	})
}
