package aggregator_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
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

func checkRepairResumption(t *testing.T, faultyCount int) error {
	const duration, maxDelay = 2500 * time.Millisecond, 2 * transfer.StallTimeout
	if delay := measureRepairResumption(t, duration, faultyCount); delay > maxDelay {
		return fmt.Errorf("the repair resumes %v after a partition of %v, expected at most %v",
			delay, duration, maxDelay)
	}
	return nil
}

// Unlike package transport, this partition discards messages.
func TestRepairResumesSoonAfterItsRequestsWereLost(t *testing.T) {
	t.Parallel()
	if err := checkRepairResumption(t, 0); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "faulty sources postpone the repetition of lost requests", func() error {
		return checkRepairResumption(t, 4)
	})
}
