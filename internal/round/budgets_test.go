package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// The largest hospital needs two batches, and its last 100 workstations are the heavy ones.
func TestHeaviestBatchOfEachHospitalFitsTheNormProof(t *testing.T) {
	sampleCounts := [][]uint32{
		slices.Concat(repeatValue[uint32](100, 1200), repeatValue[uint32](300, 100)),
		repeatValue[uint32](100, 500), repeatValue[uint32](100, 500), repeatValue[uint32](100, 500),
	}
	fixture := newSizedFixture([]int{1300, 500, 500, 500})
	fixture.Snapshot.Version = round.SnapshotVersion
	fixture.Snapshot.Membership.Manifest = *model.NewFlatManifest(1e6)
	fixture.Snapshot.Membership.Settings.MaskLayerCount = 2
	fixture.State, _ = round.Open(fixture.Snapshot)
	fixture.sealRoster(sampleCounts)
	var budget uint64
	for position := 1300 - membership.MaxBatchSize; position < 1300; position++ {
		budget += fixture.Roster.GetMemberBudget(position)
	}
	if budget > layerproof.MaxBatchBudget || budget < layerproof.MaxBatchBudget-2*membership.MaxBatchSize {
		t.Errorf("the heaviest batch has the budget %d, expected just below %d", budget, layerproof.MaxBatchBudget)
	}
}
