package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestIsolatedValidatorProvesItsEpochsAndConfirmsThemOnlyWithinTheTrustPeriod(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.AddHospital()
	cluster.RunFor(time.Second)
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	isolated := cluster.Validators[0]
	for _, expectedEpoch := range []uint64{2, 0} {
		isolated.Start()
		request := protocol.Request{Operation: protocol.GetCheckpoint, KnownEpoch: 1}
		response := isolated.Call(cluster.Workstations[1].Key, request)
		if response.Refusal == nil || len(response.Epochs) != 1 {
			t.Errorf("the refusal is %v with %d epochs, expected a refusal with 1",
				response.Refusal, len(response.Epochs))
		}
		if epoch := isolated.Node.GetStatus().ConfirmedEpoch; epoch != expectedEpoch {
			t.Errorf("ConfirmedEpoch=%d, expected %d", epoch, expectedEpoch)
		}
		isolated.Stop()
		cluster.RunFor(auditlog.TrustPeriod)
	}
}
