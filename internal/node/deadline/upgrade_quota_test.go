package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The upgrade opens round 1 again under the same number, from a snapshot in the middle of that round's blocks. A
// validator that restarts from the snapshot has not charged the earlier payloads. It alone admits one more certificate
// of their author, and its notice waits for it.
func TestQuotaSpentBeforeTheUpgradeDoesNotBlockANotice(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			cluster := nodetest.NewCluster(t, 4, 1)
			cluster.RestartWithGenesisVersion(2)
			leader := cluster.Validators[0]
			faulty := cluster.Validators[3]
			var payloads []protocol.Payload
			for index := range int64(mempool.QuotaPayloadCount) {
				body := wire.Encode(protocol.Notice{UnixMillis: index})
				payloads = append(payloads, faulty.SignPayload(1, protocol.PayloadDropoutNotice, body))
			}
			faulty.InjectPayloads(cluster.Validators[:3], payloads...)
			cluster.WaitForAll("the upgrade", func(validator *nodetest.Validator) bool {
				return validator.Node.GetStatus().IsReady
			})
			cluster.RunFor(2 * time.Second)

			if isRestarted {
				restartValidator(cluster, 2)
			}
			faulty.Stop()
			var certificate []byte
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
					certificate = payload.Body
				}
			}
			cluster.CheckIn(cluster.Workstations[:3]...)
			faulty.InjectPayloads(cluster.Validators[:3], faulty.SignPayload(1, protocol.PayloadCheckIns, certificate))
			cluster.RunFor(time.Hour)
			if status := leader.Node.GetStatus(); status.Round == 1 && status.Phase == protocol.PhaseCheckIn {
				t.Fatalf("round 1 is in phase %v after 1h, expected a roster after check_in_timeout=%v", status.Phase,
					nodetest.PhaseTimeout)
			}
		})
	}
}
