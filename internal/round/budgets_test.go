package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/testing/knownissue"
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

func TestRosterThatFoundingAcceptsIsPreciseWithTwoLayers(t *testing.T) {
	const hospitalCount, quota = 4, 400
	checkPrecision := func(lastSampleCount uint32) error {
		fixture := newSizedFixture(repeatValue(quota, hospitalCount))
		fixture.Snapshot.Version = round.SnapshotVersion
		members := &fixture.Snapshot.Membership
		members.Manifest = *model.NewFlatManifest(5e6)
		members.Settings.MaskLayerCount = 2
		if err := members.CheckPrecision(nil); err != nil {
			t.Fatal(err)
		}
		fixture.State, _ = round.Open(fixture.Snapshot)
		sampleCounts := repeatValue(repeatValue[uint32](100, quota), hospitalCount-1)
		fixture.sealRoster(append(sampleCounts, repeatValue(lastSampleCount, quota)))
		return model.CheckPrecision(members.Manifest.ComputeRoundingError(fixture.GetEncoding()))
	}
	if err := checkPrecision(100); err != nil {
		t.Errorf("equal weights: %v", err)
	}
	knownissue.ExpectFailure(t, "heavy workstations lower the precision", func() error { return checkPrecision(400) })
}
