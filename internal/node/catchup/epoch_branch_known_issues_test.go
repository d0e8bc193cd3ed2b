package catchup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func checkAnyHalted(validators []*nodetest.Validator) error {
	if !slices.ContainsFunc(validators, func(validator *nodetest.Validator) bool {
		return validator.TrustStore.Conflict != nil
	}) {
		return errors.New("no validator has stored a conflict")
	}
	return nil
}

func TestRestoredValidatorsHaltOnACheckpointOfAnAbandonedEpoch(t *testing.T) {
	cluster := newBranchedCluster(t, true)
	returning := cluster.Validators[returningIndex]
	abandonedEntries := readLog(returning)
	returning.Start()
	cluster.RunFor(attackDuration)
	requireHalted(t, returning, abandonedEntries)
	knownissue.ExpectFailure(t, "one peer's abandoned epoch is indistinguishable from a forged one",
		func() error { return checkAnyHalted(cluster.Validators[:returningIndex]) })
}

// After the removal, only two validators of the returning one's epoch hold the agreed history, and it needs three.
func TestAbandonedEpochHaltsEitherSideAfterARemoval(t *testing.T) {
	cluster := newBranchedCluster(t, true)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-2"})
	cluster.RunFor(attackDuration)
	cluster.Validators[2].Stop()
	cluster.WaitForAll("epoch 3", func(validator *nodetest.Validator) bool {
		return validator.Node.IsReady() && validator.Node.GetStatus().Epoch == 3
	})
	cluster.Validators[returningIndex].Start()
	cluster.RunFor(attackDuration)
	knownissue.ExpectFailure(t, "fewer than q-1 peers with another history halt nobody",
		func() error { return checkAnyHalted(cluster.Validators) })
}

// checkProgressAfterAbandonedCertificates lets the returning validator send nothing but its certificates, and stops it.
func checkProgressAfterAbandonedCertificates(t *testing.T, cluster *nodetest.Cluster, omitsCommitteeID bool) error {
	messageCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From != returningIndex {
			envelope.IsDropped = envelope.To == returningIndex && envelope.Message.Kind != consensus.KindStatus
			return
		}
		envelope.IsDropped = envelope.Message.Kind != consensus.KindCertificates
		if envelope.IsDropped {
			return
		}
		messageCount++
		if omitsCommitteeID {
			decoded, err := wire.DecodeHeader[consensus.Envelope[safety.Certificates]](envelope.Message)
			cluster.RequireNoError(err)
			envelope.Message = consensus.NewMessage(envelope.Message.Kind, decoded.Epoch, decoded.Value)
		}
	}
	cluster.Validators[returningIndex].Start()
	cluster.RunFor(attackDuration)
	for peer := range returningIndex {
		cluster.Inject(peer, returningIndex, consensus.NewMessage(consensus.KindStatus, 2, consensus.Status{}))
	}
	cluster.RunFor(attackDuration)
	cluster.Validators[returningIndex].Stop()
	if messageCount == 0 {
		t.Fatal("the returning validator has sent no certificates")
	}
	workstation := cluster.Workstations[0]
	initialHeight := cluster.Validators[0].Node.GetStatus().Height
	workstation.Prepare(workstation.Home)
	workstation.StartCheckIn(workstation.Home)
	cluster.RunFor(attackDuration)
	if status := cluster.Validators[0].Node.GetStatus(); status.Height == initialHeight {
		return fmt.Errorf("the height stays %d with IsBlockMissing=%t", status.Height, status.IsBlockMissing)
	}
	return nil
}

func TestCertificatesOfAnAbandonedEpochDoNotStallTheLedger(t *testing.T) {
	t.Run("honest sender", func(t *testing.T) {
		if err := checkProgressAfterAbandonedCertificates(t, newBranchedCluster(t, true), false); err != nil {
			t.Error(err)
		}
	})
	t.Run("faulty sender", func(t *testing.T) {
		if err := checkProgressAfterAbandonedCertificates(t, newBranchedCluster(t, true), true); err != nil {
			t.Error(err)
		}
	})
}

func TestCertificatesOfAHistoryWithTheSameChangeDoNotStallTheLedger(t *testing.T) {
	cluster := newRestoredCluster(t, true)
	cluster.Validators = cluster.Validators[:abandonedIndex]
	cluster.AddHospital()
	if err := checkProgressAfterAbandonedCertificates(t, cluster, true); err != nil {
		t.Error(err)
	}
}
