package aggregator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// measureRepairResumption cuts validator 0 off from all honest validators for duration, from its first shard request
// on. It returns the time from the end of that partition until k honest validators have a request. Validators 1 to
// faultyCount stay connected and keep repeating their answers, with an invalid shard.
func measureRepairResumption(t *testing.T, duration time.Duration, faultyCount int) time.Duration {
	cluster := nodetest.NewCluster(t, 13, 1, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(time.Hour)
	})
	cluster.CheckIn(cluster.Workstations...)
	withheld := cluster.Workstations[1:2]
	cluster.Mask(withheld...)
	var endsAt time.Time
	isAsked := map[int]bool{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		now := cluster.GetTime()
		isRequest := envelope.From == 0 && envelope.Message.Kind == wire.KindShardRequest
		if isRequest && endsAt.IsZero() {
			endsAt = now.Add(duration)
		}
		peer := max(envelope.From, envelope.To)
		switch {
		case min(envelope.From, envelope.To) != 0 || peer == 0:
		case peer > faultyCount:
			envelope.IsDropped = now.Before(endsAt)
			if isRequest && !envelope.IsDropped {
				isAsked[peer] = true
			}
		case envelope.Message.Kind == wire.KindShardResponse:
			envelope.Message.Body = make([]byte, len(envelope.Message.Body))
			for delay := time.Duration(0); delay < duration; delay += 500 * time.Millisecond {
				cluster.RunAfter(delay, func() { cluster.Inject(peer, 0, envelope.Message) })
			}
		}
	}
	withholdFromValidatorZero(cluster, withheld)
	cluster.WaitUntil("k requests", func() bool { return len(isAsked) >= cluster.Committee.GetThreshold() })
	return cluster.GetTime().Sub(endsAt)
}

// Unlike package transport, this partition discards messages.
func TestRepairResumesSoonAfterItsRequestsWereLost(t *testing.T) {
	t.Parallel()
	const maxDelay = 2 * transfer.StallTimeout
	for _, duration := range []time.Duration{2500 * time.Millisecond, 4500 * time.Millisecond} {
		for _, faultyCount := range []int{0, 4} {
			if delay := measureRepairResumption(t, duration, faultyCount); delay > maxDelay {
				t.Errorf("faultyCount=%d: the repair resumes %v after a partition of %v, expected at most %v",
					faultyCount, delay, duration, maxDelay)
			}
		}
	}
}
