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
		{2400, 40, 5_000_000, false}, {2400, 400, 5_000_000, false}, {2400, 500, 5_000_000, true}, {4, 2, 10, true},
		{1030, 1024, MaxUpdateLength, true}, {30_000, 1024, MaxUpdateLength, true},
	} {
		encoding := Encoding{MemberCount: test.rosterSize}
		memberWeight := Weight{1, uint64(test.rosterSize), 0}
		manifest := NewFlatManifest(test.parameterCount)
		budgets := manifest.NewBudgets(encoding)
		original := budgets.ComputeBudget(memberWeight)
		encoding.ScaleLimit = budgets.ComputeScaleLimit(Weight{uint64(test.batchSize), uint64(test.rosterSize), 0},
			test.batchSize, layerproof.MaxBatchBudget)
		budget := manifest.NewBudgets(encoding).ComputeBudget(memberWeight)
		if uint64(test.batchSize)*budget > layerproof.MaxBatchBudget || (budget < original) != test.isReduced {
			t.Errorf("%+v: the budget changes from %d to %d", test, original, budget)
		}
	}
}
