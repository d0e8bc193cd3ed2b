package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
)

// checkCatchUpWithRetention restarts a gateway after an outage on a link that carries an aggregate in each round of
// about 4 s. The model and the optimizer's state take 6 rounds. The gateway is killed again after killRoundCount
// rounds, unless that is 0.
func checkCatchUpWithRetention(t *testing.T, gatewayIndex, retainedRounds, parameterCount, killRoundCount int) {
	fixture := newDownloadFixtureOfSize(t, parameterCount, selectFedAdam, select15Bits,
		func(settings *membership.Settings) {
			settings.CheckInTimeout = membership.Duration(4 * time.Second)
			settings.RetainedRounds = retainedRounds
		})
	gateway, active := fixture.Validators[gatewayIndex], fixture.others[:3]
	gateway.Stop()
	for range protocol.MaxModelStepCount + 1 {
		fixture.RunRound(active...)
	}
	modelBytes := 4 * parameterCount
	downlink := fixture.LimitDownlink(wire.KindArtifact, modelBytes/8, gateway)
	gateway.Start()
	if killRoundCount > 0 {
		for range killRoundCount {
			fixture.RunRound(active...)
		}
		gateway.Stop()
		gateway.Start()
	}
	err := fixture.runUntilServed(gateway, fixture.Workstations[gatewayIndex], active, 16-killRoundCount)
	if err != nil {
		t.Fatalf("%v, and has downloaded %d bytes for a model of %d", err, downlink.TotalBytes, modelBytes)
	}
}

func TestDownloadThatOutlastsTheRetainedRoundsFinishes(t *testing.T) {
	for _, gatewayIndex := range []int{3, memberIndex} {
		t.Run(fmt.Sprint("gateway=", gatewayIndex), func(t *testing.T) {
			t.Parallel()
			checkCatchUpWithRetention(t, gatewayIndex, 16, downloadParameterCount, 0)
			checkCatchUpWithRetention(t, gatewayIndex, 2, downloadParameterCount, 0)
		})
	}
}

// The pieces in transit must be a small part of the state.
func TestDownloadOfAnEarlierModelResumesAfterARestart(t *testing.T) {
	t.Parallel()
	checkCatchUpWithRetention(t, memberIndex, 2, 6*downloadParameterCount, 6)
}

// countLeaseRounds returns for how many rounds a validator with freeBytes keeps a model that a peer requests in each.
// It restarts after restartRoundCount of them, unless that is 0.
func countLeaseRounds(t *testing.T, freeBytes uint64, restartRoundCount int) (roundCount int) {
	fixture := newDownloadFixtureOfSize(t, 20_000, select15Bits, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
		settings.RetainedRounds = 2
	})
	source := fixture.Validators[0]
	source.AdjustConfig = func(config *core.Config) {
		config.MeasureFreeDiskBytes = func() (uint64, error) { return freeBytes, nil }
	}
	source.Stop()
	source.Start()
	fixture.WaitUntil("the readiness", source.Core.IsReady)
	digest := fixture.runRounds(2)[1].ModelDigest
	request := wire.NewMessage(wire.KindArtifactRequest, artifact.Request{Digest: digest, Number: artifact.IndexNumber})
	for ; roundCount < 20; roundCount++ {
		fixture.RunFor(time.Second)
		if _, isStored := source.Disk.ReadBlob(artifact.GetBlobName(digest)); !isStored {
			break
		}
		if roundCount > 0 && roundCount == restartRoundCount {
			source.Stop()
			source.Start()
			fixture.WaitUntil("the readiness", source.Core.IsReady)
		}
		fixture.Inject(memberIndex, source.Index, request)
		fixture.runRounds(1)
	}
	return roundCount
}

// An aggregate has about half of the model's bytes.
func TestPeerCannotKeepAModelForGoodOrFillTheDisk(t *testing.T) {
	t.Parallel()
	if actual, limit := countLeaseRounds(t, 1<<40, 0), protocol.MaxModelStepCount+4; actual <= 2 || actual > limit {
		t.Errorf("the model was kept for %d rounds, expected 3 to %d", actual, limit)
	}
	if actual := countLeaseRounds(t, 1<<30, 0); actual != 2 {
		t.Errorf("a validator that is short of disk has kept the model for %d rounds, expected 2", actual)
	}
}

func TestLeaseOutlastsARestartOfItsValidator(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "leases are only in memory", func() error {
		if actual, expected := countLeaseRounds(t, 1<<40, 3), countLeaseRounds(t, 1<<40, 0); actual < expected {
			return fmt.Errorf("the model was kept for %d rounds, expected %d as without a restart", actual, expected)
		}
		return nil
	})
}
