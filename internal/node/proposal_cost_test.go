package node_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestIdleCostOfAModelProposalIsIndependentOfItsManifest(t *testing.T) {
	countAllocations := func(tensorCount int) float64 {
		cluster := nodetest.NewCluster(t, 4, 1)
		manifest, file := model.NewFlatModel(1)
		for index := 1; index < tensorCount; index++ {
			tensor := manifest.Tensors[0]
			tensor.Name += fmt.Sprintf("%04d", index)
			manifest.Tensors = append(manifest.Tensors, tensor)
		}
		motion := &governance.Motion{
			Change:            governance.NewModelChange(manifest, file),
			ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
		}
		proposer := cluster.Validators[1]
		proposer.BroadcastPayload(1, protocol.PayloadGovernance,
			governance.Submission{Nonce: wire.Digest{1}, Action: governance.Action{Propose: motion}})
		cluster.WaitUntil("the proposal", func() bool { return len(proposer.Node.Inspect().OpenProposals) == 1 })
		return testing.AllocsPerRun(1, func() { cluster.RunFor(10 * time.Second) })
	}
	if actual, limit := countAllocations(1000), 2*countAllocations(1); actual > limit {
		t.Errorf("10 s take %v allocations with 1000 proposed tensors, expected at most %v", actual, limit)
	}
}
