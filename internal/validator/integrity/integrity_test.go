package integrity

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLostEpochProofIsCorruption(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.AddHospital()
	cluster.AddHospital()
	intact := cluster.Validators[0].Disk
	cluster.RequireNoError(CheckEpochs(intact))
	const epochTable = "checkpoint/v1/epoch"
	for _, lastLostEpoch := range []uint64{2, 3} {
		records := intact.Clone()
		start, end := store.NewKey(epochTable, 2), store.NewKey(epochTable, lastLostEpoch+1)
		records.Write(new(store.Batch).DeleteRange(start, end))
		if err := CheckEpochs(records); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("without the proofs of epochs 2 to %d: error %v, expected ErrCorrupt", lastLostEpoch, err)
		}
	}
}
