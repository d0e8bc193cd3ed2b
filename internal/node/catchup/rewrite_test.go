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
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func requireHalted(t *testing.T, validator *nodetest.Validator, expectedEntries [][]byte) {
	t.Helper()
	status := validator.Node.GetStatus()
	if status.IsReady || status.Conflict == "" || validator.TrustStore.Conflict == nil {
		t.Fatalf("ready=%t and conflict=%q, expected a halt with evidence", status.IsReady, status.Conflict)
	}
	if actual := readLog(validator); !slices.EqualFunc(actual, expectedEntries, bytes.Equal) {
		t.Fatalf("the log has %d entries, expected the own %d unchanged", len(actual), len(expectedEntries))
	}
}

// newRewrittenCluster runs 1+lostRoundCount rounds. Then validator 3 stops, and the others restore their backups from
// after round 1 and run laterRoundCount rounds.
func newRewrittenCluster(t *testing.T, lostRoundCount, laterRoundCount int) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	var backups []*memorystore.Store
	for _, validator := range cluster.Validators[:3] {
		backups = append(backups, validator.Disk.Clone())
	}
	for range lostRoundCount {
		cluster.RunRound(cluster.Workstations...)
	}
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
	for index, backup := range backups {
		cluster.Validators[index].Disk = backup
		cluster.Validators[index].Start()
	}
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().IsReady
	})
	for range laterRoundCount {
		cluster.RunRound(cluster.Workstations[:3]...)
	}
	return cluster
}

// requireProvenConflict checks the evidence as a third party would, from the genesis.
func requireProvenConflict(t *testing.T, cluster *nodetest.Cluster, conflict *auditlog.Conflict) {
	t.Helper()
	verifier := auditlog.NewVerifier(cluster.Committee)
	earlier, err := verifier.VerifyCheckpoint(conflict.OwnCheckpoint)
	cluster.RequireNoError(err)
	later, err := verifier.VerifyCheckpoint(conflict.OtherCheckpoint)
	cluster.RequireNoError(err)
	if later.Size < earlier.Size {
		later, earlier = earlier, later
	}
	if isExtension, err := auditlog.IsExtension(later, earlier, conflict.Prefix); isExtension || err != nil {
		t.Fatalf("the evidence gives isExtension=%t and error %v, expected a proven contradiction", isExtension, err)
	}
}

func TestRewrittenLogHaltsTheValidator(t *testing.T) {
	// The rewritten log is shorter than the true one, or so much longer that the validator asks for a snapshot.
	for _, test := range []struct {
		laterRoundCount   int
		isHistoryWithheld bool
	}{{1, false}, {5, false}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster := newRewrittenCluster(t, 2, test.laterRoundCount)
			observer := cluster.Validators[3]
			expected := readLog(observer)
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = test.isHistoryWithheld && envelope.Message.Kind == wire.KindHistory
			}
			observer.Start()
			cluster.RunFor(attackDuration)
			requireHalted(t, observer, expected)
			requireProvenConflict(t, cluster, observer.TrustStore.Conflict)

			cluster.Intercept = func(envelope *nodetest.Envelope) {
				kind := envelope.Message.Kind
				if envelope.From == observer.Index && kind != wire.KindHistory && kind != wire.KindHistoryRequest {
					t.Fatalf("the halted validator sends a message of kind %d, expected only histories", kind)
				}
			}
			cluster.RunFor(attackDuration)
			observer.Start()
			cluster.RunFor(attackDuration)
			requireHalted(t, observer, expected)
			refusal := observer.Call(observer.Key, protocol.Request{Operation: protocol.GetOpening}).Refusal
			if refusal == nil || refusal.Code != protocol.RefusalUnavailable {
				t.Fatalf("refusal is %v, expected code %q", refusal, protocol.RefusalUnavailable)
			}
			for _, restored := range cluster.Validators[:3] {
				requireHalted(t, restored, readLog(restored))
			}
		})
	}
}

func TestContradictingBlockHaltsTheValidatorBeforeAnyCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := newRewrittenCluster(t, 2, 3)
	observer := cluster.Validators[3]
	expected := readLog(observer)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindHistory || envelope.Message.Kind == wire.KindSnapshot
	}
	observer.Start()
	cluster.RunFor(attackDuration)
	requireHalted(t, observer, expected)
	cluster.Intercept = nil
	cluster.RunFor(attackDuration)
	requireProvenConflict(t, cluster, observer.TrustStore.Conflict)
}

func TestValidatorsResumeAfterAdoptingCertificatesOfTheAbandonedHistory(t *testing.T) {
	t.Parallel()
	cluster := newRewrittenCluster(t, 4, 1)
	agreedEntries := readLog(cluster.Validators[0])
	// Before any checkpoints are compared, the others adopt the certificates of validator 3. It pings them while its
	// recovery is incomplete, and a ping starts a sync.
	droppedKinds := []wire.Kind{wire.KindHistory, wire.KindSnapshot, ledger.KindBlocks, consensus.KindRecoveryResponse}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = slices.Contains(droppedKinds, envelope.Message.Kind)
	}
	cluster.Validators[3].Start()
	cluster.RunFor(attackDuration)
	cluster.Intercept = nil
	cluster.RunFor(attackDuration)
	for _, validator := range cluster.Validators {
		requireHalted(t, validator, readLog(validator))
		validator.Stop()
	}
	cluster.RunFor(time.Second)

	cluster.Validators[3].Disk = memorystore.New()
	for _, validator := range cluster.Validators {
		validator.TrustStore.Conflict = nil
		validator.Start()
	}
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().IsReady
	})
	cluster.RunRound(cluster.Workstations...)
	entries := readLog(cluster.Validators[3])
	if len(entries) <= len(agreedEntries) ||
		!slices.EqualFunc(entries[:len(agreedEntries)], agreedEntries, bytes.Equal) {
		t.Fatalf("the log has %d entries, expected an extension of the agreed %d", len(entries), len(agreedEntries))
	}
}
