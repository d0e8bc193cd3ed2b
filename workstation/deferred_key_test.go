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

// A download from another hospital would take the link that the own gateway needs.
func TestWipedGatewayHoldsTheDownloadOfAKeyEnrolledAfterGenesis(t *testing.T) {
	const catchUpTime, never = 20 * time.Second, 24 * time.Hour
	for name, test := range map[string]struct {
		rejection       error
		rejectionTime   time.Duration
		isRemoteAllowed bool
		maxDownloadTime time.Duration
	}{
		"catches up":       {transport.ErrKeyDeferred, catchUpTime, false, catchUpTime},
		"never catches up": {transport.ErrKeyDeferred, never, true, failover.DownloadTimeout},
		"has no progress":  {transport.ErrKeyRejected, never, true, 0},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			client, own, start := cluster.newClient(0, Config{}), cluster.listOrder()[0], time.Now()
			dial := client.pool.dial
			client.pool.dial = func(ctx context.Context, target validator) (connection, error) {
				if target.Hospital == own && time.Since(start) < test.rejectionTime {
					return nil, test.rejection
				}
				return dial(ctx, target)
			}
			round := requireValue(client.WaitForRound(t.Context(), 1))
			if elapsed := time.Since(start); elapsed > time.Second {
				t.Errorf("the opening takes %v, expected no wait for the own gateway", elapsed)
			}
			requireValue(round.GetModel(t.Context()))
			sources, elapsed := cluster.listReceivers(protocol.GetArtifact), time.Since(start)
			hasRemote := slices.ContainsFunc(sources, func(source string) bool { return source != own })
			if hasRemote != test.isRemoteAllowed || elapsed > test.maxDownloadTime+2*time.Second {
				t.Errorf("the sources are %v after %v, expected a remote one=%t within %v",
					sources, elapsed, test.isRemoteAllowed, test.maxDownloadTime)
			}
		})
	}
}
