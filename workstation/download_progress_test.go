package workstation

import (
	"context"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// reportProgress reports progress each second for progressTime, and answers after answerTime.
func reportProgress(progress transport.Progress, progressTime, answerTime time.Duration) behavior {
	return func(ctx context.Context, _ *protocol.Request, serve func() *protocol.Response) (*protocol.Response, error) {
		for start := time.Now(); time.Since(start) < answerTime; {
			if time.Since(start) < progressTime {
				transport.ReportProgress(ctx, progress)
			}
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return serve(), nil
	}
}

// reportUnreadiness is behave at a gateway whose heartbeats say that it is not ready.
func reportUnreadiness(behave behavior) behavior {
	return func(
		ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
	) (*protocol.Response, error) {
		transport.ReportHeartbeat(ctx, &transport.Heartbeat{IsUnready: true})
		return behave(ctx, request, serve)
	}
}

func TestModelIsDownloadedElsewhereOnlyWithoutProgress(t *testing.T) {
	const never, timeout = 24 * time.Hour, failover.DownloadTimeout
	for name, test := range map[string]struct {
		isOwnDead           bool
		first               behavior
		expectedSourceCount int
		maxTime             time.Duration
	}{
		"own gateway fetches": {false, reportProgress(transport.ProgressFetching, never, 4*timeout), 1, 4 * timeout},
		"own gateway stops":   {false, reportProgress(transport.ProgressFetching, timeout, never), 2, 2 * timeout},
		"own gateway lies":    {false, reportProgress(transport.ProgressFetching, never, never), 2, 16 * time.Minute},
		"unready one fetches": {
			false, reportUnreadiness(reportProgress(transport.ProgressFetching, never, timeout)), 1, timeout,
		},
		"unready one is idle": {false, reportUnreadiness(beStalled), 2, silenceTimeout},
		"remote one fetches":  {true, reportProgress(transport.ProgressFetching, never, never), 2, timeout},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			order := cluster.listSpreadOrder(0, failover.DownloadSpread)
			if test.isOwnDead {
				cluster.setBehavior(beDead, order[0])
				order = order[1:]
				test.expectedSourceCount++
			}
			cluster.setBehavior(restrictTo(test.first, protocol.GetArtifact), order[0])
			start := time.Now()
			requireValue(round.GetModel(t.Context()))
			sources, elapsed := cluster.listReceivers(protocol.GetArtifact), time.Since(start)
			if len(sources) != test.expectedSourceCount || elapsed > test.maxTime+2*time.Second {
				t.Errorf("the sources are %v after %v, expected %d within %v",
					sources, elapsed, test.expectedSourceCount, test.maxTime)
			}
		})
	}
}

func TestModelIsRequestedFromAnOwnGatewayThatAProbeFindsCatchingUp(t *testing.T) {
	const catchUpTime = 20 * time.Second
	for name, test := range map[string]struct {
		download        behavior
		isRemoteAllowed bool
		maxTime         time.Duration
	}{
		"fetches": {
			reportUnreadiness(reportProgress(transport.ProgressFetching, catchUpTime, catchUpTime)), false, catchUpTime,
		},
		"is idle": {reportUnreadiness(beStalled), true, silenceTimeout},
		"refuses": {refuseWith(protocol.RefusalUnavailable), true, 0},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			own := cluster.listOrder()[0]
			// The silence opens the own gateway's circuit breaker, so the download begins with a probe.
			cluster.setBehavior(beSilent, own)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			time.Sleep(2 * silenceTimeout)
			cluster.setBehavior(func(
				ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
			) (*protocol.Response, error) {
				if request.Operation == protocol.GetStatus {
					return &protocol.Response{Status: &protocol.Status{}}, nil
				}
				return test.download(ctx, request, serve)
			}, own)
			start := time.Now()
			requireValue(round.GetModel(t.Context()))
			sources, elapsed := cluster.listReceivers(protocol.GetArtifact), time.Since(start)
			hasRemote := slices.ContainsFunc(sources, func(source string) bool { return source != own })
			if hasRemote != test.isRemoteAllowed || elapsed > test.maxTime+time.Second {
				t.Errorf("the sources are %v after %v, expected a remote one=%t within %v",
					sources, elapsed, test.isRemoteAllowed, test.maxTime)
			}
		})
	}
}
