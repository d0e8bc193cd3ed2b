package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// rollBackBesideMovedSurvivor returns validators 1 to 3 to their disks of one round earlier. They hear validator 0,
// which has moved, but it does not hear them.
func rollBackBesideMovedSurvivor(t *testing.T, isRestored bool) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	var disks []*memorystore.Store
	for _, validator := range cluster.Validators {
		disks = append(disks, validator.Disk.Clone())
	}
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.To == 0 }
	for _, validator := range cluster.Validators[1:] {
		validator.Disk = disks[validator.Index]
		ledger.SetRestored(validator.Disk, isRestored)
		validator.Start()
		cluster.Validators[0].Node.HandlePeerConnected(validator.Key.GetPublicKey())
	}
	cluster.RunFor(10 * time.Second)
	return cluster
}

// A copied directory does not say that it is old, so only the survivor's checkpoint stops its validator.
func TestNoVoteBesideALongerCertifiedLog(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		cluster := rollBackBesideMovedSurvivor(t, isRestored)
		author := cluster.Validators[1]
		height := author.Node.GetStatus().Height
		motion := &governance.Motion{
			Change:            governance.Change{Kind: governance.PauseTraining},
			ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
		}
		request := &protocol.Request{Operation: protocol.SubmitAction, Action: &governance.Action{Propose: motion}}
		nodetest.OpenSession(author.Core, author.Key.GetPublicKey()).HandleRequest(request, func(*protocol.Response) {})
		cluster.RunFor(time.Minute)
		status := author.Node.GetStatus()
		if status.Height != height || !slices.Equal(status.AwaitedHospitals, []string{"hospital-0"}) {
			t.Fatalf("isRestored=%t: the validator is at height %d and awaits %q, expected %d and hospital-0",
				isRestored, status.Height, status.AwaitedHospitals, height)
		}
		cluster.Intercept = nil
		survivorHeight := cluster.Validators[0].Node.GetStatus().Height
		cluster.WaitForAll("the blocks of the survivor", func(validator *nodetest.Validator) bool {
			return validator.Node.IsReady() && validator.Node.GetStatus().Height >= survivorHeight
		})
		cluster.RunRound(cluster.Workstations...)
	}
}

func TestConfirmationOfALossIsRefusedWithoutAReason(t *testing.T) {
	cluster := rollBackBesideMovedSurvivor(t, true)
	restored := cluster.Validators[1]
	for _, test := range []struct {
		validator, caller  *nodetest.Validator
		hospital, expected string
	}{
		{cluster.Validators[0], cluster.Validators[0], "hospital-1", "no loss to confirm"},
		{restored, cluster.Validators[2], "hospital-0", "needs the validator's own key"},
		{restored, restored, "hospital-9", "is not another hospital"},
		{restored, restored, "hospital-1", "is not another hospital"},
		{restored, restored, "hospital-0", "set bootstrap_peer"},
	} {
		request := protocol.Request{Operation: protocol.ConfirmLoss, Hospitals: []string{test.hospital}}
		refusal := test.validator.Call(test.caller.Key, request).Refusal
		if refusal == nil || !strings.Contains(refusal.Reason, test.expected) {
			t.Errorf("the refusal is %v, expected %q", refusal, test.expected)
		}
	}
}

func TestStatusCountsWhatARefilledValidatorLacks(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	for range 4 {
		cluster.RunRound(cluster.Workstations...)
	}
	dropped := []wire.Kind{wire.KindEntries, wire.KindArtifact}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = slices.Contains(dropped, envelope.Message.Kind)
	}
	wiped := cluster.Validators[3]
	wiped.Disk = memorystore.New()
	wiped.Start()
	cluster.WaitUntil("readiness", wiped.Node.IsReady)
	// It has the first two entries and the latest opening.
	status := wiped.Node.GetStatus()
	if status.MissingEntryCount != status.LogSize-3 || status.MissingArtifactCount < 4 {
		t.Fatalf("%d of %d entries and %d artifacts are missing, expected all but 3 and at least 4",
			status.MissingEntryCount, status.LogSize, status.MissingArtifactCount)
	}
	cluster.Intercept = nil
	cluster.WaitUntil("the refill", func() bool {
		status := wiped.Node.GetStatus()
		return status.MissingEntryCount == 0 && status.MissingArtifactCount == 0
	})
}
