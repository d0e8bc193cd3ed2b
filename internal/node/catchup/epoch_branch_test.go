package catchup_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 3 holds the abandoned history, whose epoch 2 adds validator 4. That of the agreed one adds validator 5.
const (
	returningIndex = 3
	abandonedIndex = 4
)

func waitForReadiness(cluster *nodetest.Cluster) {
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
}

// newBranchedCluster returns a cluster in which only the validators of the agreed history run. The founders alone have
// signed the last blocks of the abandoned history, so their certificates verify in both.
func newBranchedCluster(t *testing.T, hasForeignCheckpointSigner bool) *nodetest.Cluster {
	cluster := newRestoredCluster(t, hasForeignCheckpointSigner)
	cluster.AddHospital()
	return cluster
}

// newRestoredCluster is newBranchedCluster before the agreed history's change of validators.
func newRestoredCluster(t *testing.T, hasForeignCheckpointSigner bool) *nodetest.Cluster {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.RunRound(cluster.Workstations...)
	var backups []*memorystore.Store
	for _, validator := range cluster.Validators[:returningIndex] {
		backups = append(backups, validator.Disk.Clone())
	}
	cluster.AddHospital()
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == abandonedIndex
		if hasForeignCheckpointSigner && envelope.Message.Kind == wire.KindCheckpointSignature {
			envelope.IsDropped = envelope.From == 0
		}
	}
	for range 4 {
		cluster.RunRound(cluster.Workstations...)
	}
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
	cluster.Intercept = nil
	for index, backup := range backups {
		cluster.Validators[index].Disk = backup
		cluster.Validators[index].TrustStore = nodetest.MemoryTrustStore{}
		cluster.Validators[index].Start()
	}
	waitForReadiness(cluster)
	return cluster
}

func TestLedgerResumesAfterTwoEpochsOfOneNumber(t *testing.T) {
	for _, hasForeignSigner := range []bool{false, true} {
		t.Run(fmt.Sprint("hasForeignCheckpointSigner=", hasForeignSigner), func(t *testing.T) {
			cluster := newBranchedCluster(t, hasForeignSigner)
			founders, returning := cluster.Validators[:founderCount], cluster.Validators[returningIndex]
			agreedEntries := readLog(founders[0])
			// The certificates arrive before any checkpoints are compared.
			droppedKinds := []wire.Kind{
				wire.KindHistory, wire.KindSnapshot, wire.KindCheckpoint, ledger.KindBlocks,
				consensus.KindRecoveryResponse,
			}
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = slices.Contains(droppedKinds, envelope.Message.Kind)
			}
			returning.Start()
			cluster.RunFor(attackDuration)
			droppedKinds = []wire.Kind{ledger.KindBlocks}
			cluster.RunFor(attackDuration)
			halted := founders
			if hasForeignSigner {
				// Only the keys of an ended epoch vouch for that checkpoint, so one peer halts nobody with it.
				halted = founders[returningIndex:]
				requireTrueLog(t, founders[:returningIndex], agreedEntries)
			}
			for _, validator := range halted {
				requireHalted(t, validator, readLog(validator))
				_, err := auditlog.NewVerifier(cluster.Committee).Extend(validator.TrustStore.Conflict.OtherEpochs)
				cluster.RequireNoError(err)
				validator.Stop()
			}
			cluster.RunFor(time.Second)

			cluster.Intercept = nil
			returning.Disk, returning.TrustStore = memorystore.New(), nodetest.MemoryTrustStore{}
			for _, validator := range halted {
				validator.TrustStore.Conflict = nil
				validator.Start()
			}
			waitForReadiness(cluster)
			cluster.AddHospital()
			entries := readLog(founders[0])
			if !slices.EqualFunc(entries[:len(agreedEntries)], agreedEntries, bytes.Equal) {
				t.Fatalf("the log of %d entries does not extend the agreed %d", len(entries), len(agreedEntries))
			}
		})
	}
}

func TestAbandonedEpochHaltsOnlyItsHolderAfterAnotherChange(t *testing.T) {
	cluster := newBranchedCluster(t, true)
	cluster.AddHospital()
	returning := cluster.Validators[returningIndex]
	abandonedEntries, agreedEntries := readLog(returning), readLog(cluster.Validators[0])
	returning.Start()
	cluster.RunFor(attackDuration)
	requireHalted(t, returning, abandonedEntries)
	requireTrueLog(t, cluster.Validators[:returningIndex], agreedEntries)
}

func TestForgedStartOfItsLastEpochDoesNotHaltAnOfflineValidator(t *testing.T) {
	cluster, offline, _ := newOfflineCluster(t)
	expected := readLog(cluster.Validators[4])
	serveForgery(cluster, forgeAsFounders(cluster, nil).Branch(2))
	answerRequest := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		answerRequest(envelope)
		envelope.IsDropped = envelope.To == offline.Index
	}
	offline.Start()
	cluster.RunFor(time.Second)
	cluster.Intercept = answerRequest
	cluster.RunFor(attackDuration)
	requireTrueLog(t, cluster.Validators[offline.Index:], expected)
}
