package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestValidatorStoresNoEpochProofWithTorsion(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	offline := cluster.Validators[3]
	offline.Stop()
	growCluster(cluster)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		if kind == wire.KindSnapshot || kind == wire.KindHistory && envelope.From != 0 {
			envelope.IsDropped = true
		} else if kind == wire.KindHistory {
			history := nodetest.Decode[catchup.History](envelope.Message.Header)
			for index, proof := range history.Epochs {
				history.Epochs[index] = forgery.AddTorsionToProof(proof, cluster.Validators[0].Key)
			}
			envelope.Message = wire.NewMessage(wire.KindHistory, history)
		}
	}
	offline.Start()
	cluster.RunFor(20 * time.Second)
	cluster.Intercept = nil
	cluster.WaitUntil("the saved epoch", func() bool { return len(offline.TrustStore.Epochs) > 0 })
	_, err := auditlog.OpenCheckpointStrict(cluster.Committee, offline.TrustStore.Epochs[0].GetCheckpoint())
	cluster.RequireNoError(err)
}
