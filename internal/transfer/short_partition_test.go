package transfer_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// measureResumption returns the time from the end of a partition of duration until a request reaches the source.
// With hasUselessAnswers, another validator stays connected and keeps answering unasked.
func measureResumption(duration time.Duration, hasUselessAnswers bool) time.Duration {
	cluster := newCluster(100*mbit, true)
	isAsked := false
	cluster.validators[1].handleMessage = func(int, wire.Message) { isAsked = cluster.Elapsed >= duration }
	fetcher := transfer.NewFetcher(transfer.Inbox{
		Host: cluster.validators[0], Kind: wire.KindShardResponse,
		IsReachable: func(identity.PublicKey) bool { return true },
	})
	for !isAsked && cluster.Elapsed < time.Minute {
		if hasUselessAnswers {
			fetcher.HandleAnswer(cluster.keys[2], nil)
		}
		fetcher.Update(transfer.Item{
			Request: wire.Message{Kind: wire.KindShardRequest}, SizeBytes: shardBytes, NeededCount: 1,
			Sources: cluster.keys[1:2],
		})
		cluster.RunFor(50 * time.Millisecond)
	}
	return cluster.Elapsed - duration
}

// maxResumptionDelay is what the close bound allows for the repetition of a request.
const maxResumptionDelay = 2 * transfer.StallTimeout

// checkResumption covers the partitions of under 5 s, which the heartbeats do not show.
func checkResumption(hasUselessAnswers bool, maxDelay time.Duration) error {
	for duration := 100 * time.Millisecond; duration < 5*time.Second; duration += 400 * time.Millisecond {
		if delay := measureResumption(duration, hasUselessAnswers); delay > maxDelay {
			return fmt.Errorf("a request is repeated %v after a partition of %v, expected at most %v",
				delay, duration, maxDelay)
		}
	}
	return nil
}

func TestFetchResumesWithoutBackoffAfterAnUndetectedPartition(t *testing.T) {
	if err := checkResumption(false, maxResumptionDelay); err != nil {
		t.Error(err)
	}
}

func TestUselessAnswersCauseNoBackoffInAnUndetectedPartition(t *testing.T) {
	if err := checkResumption(true, maxResumptionDelay); err != nil {
		t.Error(err)
	}
}
