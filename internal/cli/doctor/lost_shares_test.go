package doctor

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestRoundThatWaitsForLostShardsIsReported(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	isReported := func() bool {
		var probes []probe
		for _, validator := range cluster.Validators {
			probes = append(probes, probe{status: validator.Node.GetStatus()})
		}
		return slices.ContainsFunc(checkPeers(localValidator{}, probes, ""), func(finding Finding) bool {
			return finding.Check == "round"
		})
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[1:]...)
	cluster.Upload(cluster.Workstations[1:]...)
	for _, validator := range cluster.Validators {
		validator.Stop()
		custody.DeleteEndedRounds(validator.Disk, 2)
		validator.Start()
	}
	cluster.RunFor(time.Minute)
	if !isReported() {
		t.Fatalf("no finding reports the wait in %v", cluster.Validators[0].Node.GetStatus().Phase)
	}
	status := cluster.Validators[0].Node.GetStatus()
	cluster.RunFor(status.RoundFailsAt.Sub(status.Time) + 10*time.Second)
	if round := cluster.Validators[0].Node.GetStatus().Round; round != 2 || isReported() {
		t.Errorf("after the stated time the round is %d, expected 2 and no finding", round)
	}
}
