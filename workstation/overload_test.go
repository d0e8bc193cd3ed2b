package workstation

import (
	"context"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// beOverloaded answers a probe just before the silence timeout, and misses the heartbeats of all other requests.
func beOverloaded(
	ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
) (*protocol.Response, error) {
	if request.Operation == protocol.GetStatus {
		return answerAfter(silenceTimeout-10*callLatency)(ctx, request, serve)
	}
	return beSilent(ctx, request, serve)
}

// Each connection costs a TLS handshake, which delays the heartbeats of an overloaded validator further.
func TestSlowHeartbeatsCauseFewDialsAndProbes(t *testing.T) {
	const (
		overloadDuration = time.Minute
		// One search probes n−q+1 validators. Each attempt lasts one silence timeout, and may need one more probe.
		searchProbeCount = 21
		attemptCount     = int(overloadDuration / silenceTimeout)
	)
	for name, test := range map[string]struct {
		overloaded behavior
		maxCount   int
	}{
		"within the silence timeout": {stateLongTime(answerAfter(silenceTimeout - 10*callLatency)), 0},
		"past the silence timeout":   {beOverloaded, searchProbeCount + attemptCount},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 60, 1)
			update := cluster.prepareUpdate()
			cluster.setBehavior(test.overloaded, cluster.listOrder()...)
			time.AfterFunc(overloadDuration, func() { cluster.setBehavior(nil, cluster.listOrder()...) })
			requireValue(update.Submit(t.Context()))
			time.Sleep(silenceTimeout) // The pending probes end.
			probeCount := len(cluster.listReceivers(protocol.GetStatus))
			dialCount := cluster.dialCount - 1 // The first was for the check-in.
			t.Logf("%d dials and %d probes", dialCount, probeCount)
			if max(dialCount, probeCount) > test.maxCount {
				t.Errorf("dialCount=%d and probeCount=%d, expected at most %d", dialCount, probeCount, test.maxCount)
			}
		})
	}
}

func TestAttemptReusesTheConnectionOfItsProbe(t *testing.T) {
	runSimulated(t, "stalled own gateway", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		cluster.setBehavior(beStalled, cluster.listOrder()[0])
		requireValue(update.Submit(t.Context()))
		if cluster.dialCount != 2 {
			t.Errorf("dialCount=%d, expected one for the own gateway and one for the next", cluster.dialCount)
		}
	})
}

func TestOwnGatewayThatIsNotReadyGetsFewHandshakes(t *testing.T) {
	runSimulated(t, "no other gateway answers", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		order := cluster.listOrder()
		cluster.setBehavior(beStalled, order[1:]...)
		cluster.setBehavior(func(
			_ context.Context, request *protocol.Request, _ func() *protocol.Response,
		) (*protocol.Response, error) {
			if request.Operation == protocol.GetStatus {
				return &protocol.Response{Status: &protocol.Status{}}, nil
			}
			return protocol.Refuse(protocol.RefusalUnavailable, "the validator is catching up"), nil
		}, order[0])
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := update.round.WaitForResult(ctx)
		probeCount := len(cluster.listReceivers(protocol.GetStatus))
		// The check-in, two refreshes, and the probes of each gateway need one connection each.
		if err == nil || probeCount < 10 || cluster.dialCount > 7 {
			t.Errorf("error is %v after %d probes and %d dials, expected a timeout, at least 10 and at most 7",
				err, probeCount, cluster.dialCount)
		}
	})
}

func TestUploadSucceedsWhenEveryAnswerTakesLongerThanTheSilenceTimeout(t *testing.T) {
	runSimulated(t, "all gateways", func(t *testing.T) {
		const answerTime = 3 * silenceTimeout / 2
		cluster := newCluster(t, 60, 1)
		update := cluster.prepareUpdate()
		cluster.setBehavior(func(
			ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			if transport.GetSilenceTimeout(ctx, silenceTimeout) < answerTime {
				return beSilent(ctx, request, serve)
			}
			return stateLongTime(answerAfter(answerTime))(ctx, request, serve)
		}, cluster.listOrder()...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := update.Submit(ctx)
		time.Sleep(answerTime) // The pending probes end.
		// The own gateway gets two connections, and one search probes n−q+1 validators.
		if maxCount := 2 + 21; err != nil || cluster.dialCount > maxCount {
			t.Errorf("error is %v after %d dials, expected nil after at most %d", err, cluster.dialCount, maxCount)
		}
	})
}
