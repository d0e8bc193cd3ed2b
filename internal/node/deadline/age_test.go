package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// requireRoundEndInRestartLoop restarts two validators every 2 s, so that no quorum runs for longer than that.
func requireRoundEndInRestartLoop(t *testing.T, cluster *nodetest.Cluster) {
	t.Helper()
	if err := runRestartLoop(cluster, 2*time.Second); err != nil {
		t.Fatal(err)
	}
}

// runRestartLoop restarts two validators at each restartInterval, and returns an error if the round lasts 40 s.
func runRestartLoop(cluster *nodetest.Cluster, restartInterval time.Duration) error {
	restartCount := int(40 * time.Second / restartInterval)
	firstRound := cluster.Validators[0].Node.GetStatus().Round
	for range restartCount {
		for _, validator := range cluster.Validators[1:3] {
			validator.Stop()
			validator.Start()
		}
		cluster.RunFor(restartInterval)
		if cluster.Validators[0].Node.GetStatus().Round > firstRound {
			return nil
		}
	}
	return fmt.Errorf("round %d is open after %d restarts, expected its end", firstRound, restartCount)
}

func TestRestartsDoNotProlongAnIdleRoundBesideAFaultyBusyGateway(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	falsifyHeartbeats(cluster, func(status *peers.Status) { status.IsBusy = true })
	var announceWork func()
	announceWork = func() {
		status := peers.Status{Epoch: 1, Round: 1, Phase: protocol.PhaseCheckIn, IsBusy: true}
		for to := range faultyIndex {
			cluster.Inject(faultyIndex, to, wire.NewMessage(wire.KindPeerStatus, status))
		}
		cluster.RunAfter(peers.BusyInterval, announceWork)
	}
	announceWork()
	enrollAtFaultyHospital(cluster)
	requireRoundEndInRestartLoop(t, cluster)
}

func startRoundWithTooFewEnrolledWorkstations(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Validators[2].SubmitAction(&governance.Action{Revoke: []string{"workstation-2"}})
	cluster.Validators[3].SubmitAction(&governance.Action{Revoke: []string{"workstation-3"}})
	cluster.RunFor(2 * time.Second)
	cluster.CheckIn(cluster.Workstations[:2]...)
	return cluster
}

func TestRestartsDoNotProlongARoundWithTooFewEnrolledWorkstations(t *testing.T) {
	t.Parallel()
	requireRoundEndInRestartLoop(t, startRoundWithTooFewEnrolledWorkstations(t))
}

func TestRestartsWithinASecondDoNotProlongARound(t *testing.T) {
	t.Parallel()
	for _, restartInterval := range []time.Duration{900 * time.Millisecond, 400 * time.Millisecond} {
		if err := runRestartLoop(startRoundWithTooFewEnrolledWorkstations(t), restartInterval); err != nil {
			t.Errorf("restartInterval=%v: %v", restartInterval, err)
		}
	}
}
