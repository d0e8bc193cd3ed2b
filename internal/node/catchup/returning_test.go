package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/ledger"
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

// A returning validator drops the ledger's messages while it waits for the epochs of a dead peer. Neither it nor a
// validator that needs its answer to the restart rule may then wait for a retransmission that has backed off.
func TestValidatorsAreReadyWhenTheWaitForEpochsEnds(t *testing.T) {
	for name, clockOffset := range map[string]time.Duration{
		"all states are stale": 0, "the state of validator 0 is recent": -2 * time.Minute,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, 4, 1)
			for _, validator := range cluster.Validators {
				validator.Stop()
			}
			cluster.RunFor(auditlog.TrustPeriod + time.Minute)
			restarted := cluster.Validators[:3]
			restarted[0].ClockOffset = clockOffset
			for _, validator := range restarted {
				validator.Start()
			}
			requireReadiness := func(expected bool) {
				t.Helper()
				for _, validator := range restarted {
					if isReady := validator.Node.IsReady(); isReady != expected {
						t.Errorf("validator %d has IsReady=%v, expected %v", validator.Index, isReady, expected)
					}
				}
			}
			const margin = 250 * time.Millisecond
			cluster.RunFor(peers.ContactTimeout - margin)
			requireReadiness(false)
			cluster.RunFor(3 * margin)
			requireReadiness(true)
		})
	}
}

// The pings that a returning validator has dropped itself must not lengthen the timeouts of its fetch.
// Otherwise each source that withholds its answer costs a second.
func TestReturningValidatorReplacesASilentSourceWithinTheViewTimeout(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	returning := cluster.Validators[3]
	returning.Stop()
	cluster.CheckIn(cluster.Workstations[:2]...)
	cluster.Validators[2].Stop()
	expectedHeight := cluster.Validators[0].Node.GetStatus().Height
	returning.ClockOffset = 2 * auditlog.TrustPeriod
	returning.Start()
	hasResumed := false
	silentIndex := -1
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From != returning.Index || !envelope.Message.Kind.IsLedger() {
			return
		}
		hasResumed = true
		isBlockRequest := envelope.Message.Kind == ledger.KindBlockRequest
		if isBlockRequest && silentIndex < 0 {
			silentIndex = envelope.To
		}
		envelope.IsDropped = isBlockRequest && envelope.To == silentIndex
	}
	cluster.WaitUntil("the end of the wait for epochs", func() bool { return hasResumed })
	cluster.RunFor(ledger.DefaultViewTimeout)
	if height := returning.Node.GetStatus().Height; height < expectedHeight || silentIndex < 0 {
		t.Errorf("height=%d and silentIndex=%d, expected a height of at least %d after a dropped block request",
			height, silentIndex, expectedHeight)
	}
}
