package node_test

import (
	"testing"

	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestBurstOfBatchesCostsOtherValidatorsFewerCheckpoints(t *testing.T) {
	const batchCount, idleIndex = 6, 6
	cluster := nodetest.NewCluster(t, 7, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	signatureCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindCheckpointSignature {
			return
		}
		signature := nodetest.Decode[checkpoint.Signature](envelope.Message.Header)
		if signature.IsRetry {
			t.Errorf("validator %d needs a retry for size %d", envelope.From, signature.Size)
		}
		if envelope.From == 0 && envelope.To == idleIndex {
			signatureCount++
		}
	}
	// Upload returns with the receipt, so each gateway has certified its own block.
	for _, workstation := range cluster.Workstations[:batchCount] {
		cluster.Upload(workstation)
	}
	expectedSize := cluster.Validators[batchCount-1].Node.GetStatus().CheckpointSize
	cluster.WaitForAll("the last checkpoint", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().CheckpointSize == expectedSize
	})
	if signatureCount > batchCount/2 {
		t.Errorf("a validator without a batch got %d signatures of one peer for %d blocks, expected at most %d",
			signatureCount, batchCount, batchCount/2)
	}
}
