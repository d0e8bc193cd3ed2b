package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLiarHoldsAStarvedPhaseForItsBoundOnTheRunClock(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	announceWork(cluster, 3)
	cluster.SetSlowdown(1000 * host.MaxSlowdown)
	isOpen := func() bool {
		status := cluster.Validators[0].Node.GetStatus()
		return status.Round == 1 && status.Phase == protocol.PhaseSubmit
	}
	bound := host.MaxSlowdown * cluster.GetUploadBound(3)
	cluster.RunFor(bound)
	if !isOpen() {
		t.Fatalf("the uploads have ended within %v, expected a busy gateway to get that time", bound)
	}
	cluster.RunFor(nodetest.PhaseTimeout + 5*time.Second)
	if isOpen() {
		t.Errorf("the uploads are open 5s after the bound of %v", bound)
	}
}
