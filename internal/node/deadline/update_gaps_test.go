package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The timers of f+1 validators run only every 600 ms, from just after the deadline on, while a faulty gateway announces
// work without end. They may be too slow to verify a punctual batch, so the uploads stay open.
func TestGracePeriodResumesWhenStarvedValidatorsRecover(t *testing.T) {
	t.Parallel()
	const updateInterval = 600 * time.Millisecond
	cluster := newOutageCluster(t)
	_, deadline := cluster.startUploads()
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == outageValidatorCount && envelope.Message.Kind == wire.KindPeerStatus {
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, peers.Status{
				Epoch: 1, Round: 1, Phase: protocol.PhaseSubmit, IsDue: true, IsBusy: true,
			})
		}
	}
	cluster.RunFor(time.Second + updateInterval)
	settings := &cluster.Genesis.Membership.Settings
	limit := 2*time.Duration(settings.GracePeriod) + settings.GetMaxOverloadPause()
	for cluster.GetTime().Sub(deadline) < limit {
		cluster.resumeAt = cluster.GetTime().Add(updateInterval)
		cluster.RunFor(updateInterval)
	}
	if status := cluster.Validators[2].Node.GetStatus(); status.Round != 1 || status.Phase != protocol.PhaseSubmit {
		t.Fatalf("the ledger is in phase %v of round %d, expected the uploads of round 1", status.Phase, status.Round)
	}
	cluster.RunFor(cluster.GetUploadBound(outageValidatorCount) + time.Second)
	if round := cluster.Validators[2].Node.GetStatus().Round; round != 2 {
		t.Errorf("round=%d one bound after the overload, expected 2", round)
	}
}
