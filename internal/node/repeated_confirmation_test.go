package node_test

import (
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// restoreQuorumAndConfirmOneLoss stops validators 0 and 1 of 6. The others restore old disks and confirm hospital-0.
func restoreQuorumAndConfirmOneLoss(t *testing.T) *nodetest.Cluster {
	t.Helper()
	cluster := nodetest.NewCluster(t, 6, 1)
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	var disks []*memorystore.Store
	for _, validator := range cluster.Validators {
		disks = append(disks, validator.Disk.Clone())
	}
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
	for _, validator := range cluster.Validators[2:] {
		validator.Disk = disks[validator.Index]
		ledger.SetRestored(validator.Disk, true)
		validator.Start()
	}
	cluster.RunFor(10 * time.Second)
	for _, validator := range cluster.Validators[2:] {
		if refusal := confirmHospitalLoss(validator, "hospital-0").Refusal; refusal != nil {
			t.Fatalf("the first confirmation is refused: %v", refusal)
		}
	}
	return cluster
}

func confirmHospitalLoss(validator *nodetest.Validator, name string) *protocol.Response {
	return validator.Call(validator.Key, protocol.Request{Operation: protocol.ConfirmLoss, Hospitals: []string{name}})
}

func TestLossConfirmationsAccumulate(t *testing.T) {
	cluster := restoreQuorumAndConfirmOneLoss(t)
	response := confirmHospitalLoss(cluster.Validators[2], "hospital-1")
	if response.Refusal != nil {
		t.Fatalf("the second confirmation is refused: %v", response.Refusal)
	}
	if awaited := response.Status.AwaitedHospitals; len(awaited) > 0 {
		t.Errorf("the validator awaits %q, expected no hospital", awaited)
	}
}

func TestLossConfirmationRechecksEarlierHospitals(t *testing.T) {
	cluster := restoreQuorumAndConfirmOneLoss(t)
	// Validator 0 returns with the later blocks, but receives no request for them.
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.To == 0 }
	cluster.Validators[0].Start()
	cluster.RunFor(10 * time.Second)
	const expected = `"hospital-0" is running at height`
	refusal := confirmHospitalLoss(cluster.Validators[2], "hospital-1").Refusal
	if refusal == nil || !strings.Contains(refusal.Reason, expected) {
		t.Errorf("the refusal is %v, expected %q", refusal, expected)
	}
}
