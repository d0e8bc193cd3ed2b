package catchup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// checkCatchUpOnSlowLink restarts a validator with 1 Mbit/s while rounds of about 1.3 s continue, and returns an error
// unless it reaches the current round. Each snapshot has paddingBytes more.
func checkCatchUpOnSlowLink(t *testing.T, paddingBytes int) error {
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
	for end := cluster.Elapsed + timeout; cluster.Elapsed < end; {
		result := cluster.RunRound(active...)
		if status := lagging.Node.GetStatus(); status.IsReady && status.Round >= result.Round {
			return nil
		}
	}
	return fmt.Errorf("the validator is in round %d after %v and %d bytes of snapshots, expected round %d",
		lagging.Node.GetStatus().Round, timeout, downlink.TotalBytes, cluster.GetSnapshot().Domain.Round)
}

func TestValidatorCatchesUpWithASnapshotThatTakesSeveralRounds(t *testing.T) {
	t.Parallel()
	if err := checkCatchUpOnSlowLink(t, 1); err != nil {
		t.Fatalf("with a small snapshot: %v", err)
	}
	knownissue.ExpectFailure(t, "peers prune the blocks after a snapshot during its transfer", func() error {
		return checkCatchUpOnSlowLink(t, 750_000)
	})
}
