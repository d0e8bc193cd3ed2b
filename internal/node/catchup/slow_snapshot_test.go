package catchup_test

import (
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// checkCatchUpOnSlowLink restarts a validator with 1 Mbit/s while rounds of about 1.3 s continue, which must reach the
// current round with at most one snapshot. That has paddingBytes more. With needsSnapshot, no blocks precede it.
func checkCatchUpOnSlowLink(t *testing.T, paddingBytes int, needsSnapshot bool) {
	const linkBytesPerSecond, timeout = 125_000, 40 * time.Second
	cluster := nodetest.NewCluster(t, 4, 2, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
	})
	// One long name stands for the manifests of many studies.
	cluster.Genesis.Membership.Auditors = []membership.Auditor{{Name: strings.Repeat("a", paddingBytes)}}
	cluster.RestartWithGenesisVersion(cluster.Genesis.Version)
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
	// The absent workstation makes each round last its check_in_timeout.
	lagging, active := cluster.Validators[3], cluster.Workstations[:5]
	lagging.Stop()
	for range 6 {
		cluster.RunRound(active...)
	}
	downlink := cluster.LimitDownlink(wire.KindSnapshot, linkBytesPerSecond, lagging)
	lagging.Start()
	if needsSnapshot {
		dropBlocks(cluster, lagging)
	}
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, timeout))
	if limit := paddingBytes + 50_000; downlink.TotalBytes > limit {
		t.Errorf("the snapshots have %d bytes, expected at most %d", downlink.TotalBytes, limit)
	}
}

func TestValidatorCatchesUpWithASnapshotThatTakesSeveralRounds(t *testing.T) {
	t.Parallel()
	checkCatchUpOnSlowLink(t, 1, false)
	checkCatchUpOnSlowLink(t, 750_000, false)
	checkCatchUpOnSlowLink(t, 750_000, true)
}
