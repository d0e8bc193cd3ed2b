package model

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/layerproof"
)

func TestScaleLimitFitsTheHeaviestBatch(t *testing.T) {
	for _, test := range []struct {
		rosterSize, batchSize, parameterCount int
		isReduced                             bool
	}{
		{2400, 40, 5_000_000, false}, {2400, 400, 5_000_000, true}, {4, 1, 10, true},
		{1030, 1024, MaxUpdateLength, true}, {30_000, 1024, MaxUpdateLength, false},
	} {
		encoding := Encoding{MemberCount: test.rosterSize}
		memberWeight := Weight{1, uint64(test.rosterSize)}
		original := encoding.ComputeBudget(memberWeight, test.parameterCount)
		encoding.ScaleLimit = encoding.ComputeScaleLimit(Weight{uint64(test.batchSize), uint64(test.rosterSize)},
			test.batchSize, test.parameterCount, layerproof.MaxBatchBudget)
		budget := encoding.ComputeBudget(memberWeight, test.parameterCount)
		if uint64(test.batchSize)*budget > layerproof.MaxBatchBudget || (budget < original) != test.isReduced {
			t.Errorf("%+v: the budget changes from %d to %d", test, original, budget)
		}
	}
}
