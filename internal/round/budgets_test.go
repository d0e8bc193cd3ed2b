package round_test

import (
	"math/rand/v2"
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

// sealTwoLayerRoster returns a sealed round of parameterCount parameters that founding accepts.
func sealTwoLayerRoster(t *testing.T, parameterCount, ownBatchLimit int, sampleCounts [][]uint32) *round.State {
	var quotas []int
	for _, counts := range sampleCounts {
		quotas = append(quotas, len(counts))
	}
	fixture := newSizedFixture(quotas)
	fixture.Snapshot.Version = round.SnapshotVersion
	members := &fixture.Snapshot.Membership
	members.Manifest = *model.NewFlatManifest(parameterCount)
	members.Settings.MaskLayerCount = 2
	members.Settings.OwnBatchLimit = ownBatchLimit
	if err := members.CheckPrecision(nil); err != nil {
		t.Fatal(err)
	}
	fixture.State, _ = round.Open(fixture.Snapshot)
	fixture.sealRoster(sampleCounts)
	return fixture.State
}

func TestRosterThatFoundingAcceptsIsPreciseWithTwoLayers(t *testing.T) {
	for _, test := range []struct{ hospitalCount, quota, parameterCount int }{
		{4, 400, 5e6}, {60, 400, 5e6}, {60, 40, 100e6},
	} {
		for _, ratio := range []uint32{1, 2, 4} {
			sampleCounts := repeatValue(repeatValue[uint32](100, test.quota), test.hospitalCount-1)
			state := sealTwoLayerRoster(t, test.parameterCount, 12,
				append(sampleCounts, repeatValue(100*ratio, test.quota)))
			roundingError := state.Study.Manifest.ComputeRoundingError(state.GetEncoding())
			splitCount := state.Roster.GetSplitCount()
			if err := model.CheckPrecision(roundingError); err != nil || splitCount >= int(ratio) {
				t.Errorf("%+v, ratio=%d: splitCount=%d, expected less than ratio; err=%v", test, ratio, splitCount, err)
			}
		}
	}
}

// With an own_batch_budget of 2, no slot is left for a split batch.
func TestHospitalBeyondItsSplitBatchesKeepsThePrecision(t *testing.T) {
	const quota = 400
	state := sealTwoLayerRoster(t, 5e6, 2,
		append(repeatValue(repeatValue[uint32](100, quota), 3), repeatValue[uint32](400, quota)))
	knownissue.ExpectFailure(t, "a hospital that needs more batches than it gets lowers the precision", func() error {
		return model.CheckPrecision(state.Study.Manifest.ComputeRoundingError(state.GetEncoding()))
	})
}

// countFilledBatches closes each batch at the first member of positions that does not fit, which is the worst case.
func countFilledBatches(t *testing.T, roster *round.Roster, positions []int) int {
	batchCount, totalBudget := 1, uint64(0)
	for _, position := range positions {
		budget := roster.GetMemberBudget(position)
		if budget > layerproof.MaxBatchBudget {
			t.Fatalf("member %d has the budget %d, expected at most %d", position, budget, layerproof.MaxBatchBudget)
		}
		if totalBudget += budget; totalBudget > layerproof.MaxBatchBudget {
			batchCount++
			totalBudget = budget
		}
	}
	return batchCount
}

func TestEachHospitalFitsItsSplitBatchesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	seenCounts := map[int]bool{}
	for range 50 {
		sampleCounts := make([][]uint32, 4+random.IntN(20))
		for hospital := range sampleCounts {
			maxCount := []uint32{10, 10, 10, 10, 10, 40, 400}[random.IntN(7)]
			for range 1 + random.IntN(110) {
				sampleCounts[hospital] = append(sampleCounts[hospital], 1+random.Uint32N(maxCount))
			}
		}
		ownBatchLimit := 2 + random.IntN(6)
		roster := sealTwoLayerRoster(t, 100e6, ownBatchLimit, sampleCounts).Roster
		splitCount := roster.GetSplitCount()
		seenCounts[splitCount] = true
		if limit := min(3, ownBatchLimit-2); splitCount > limit {
			t.Fatalf("splitCount=%d with ownBatchLimit=%d, expected at most %d", splitCount, ownBatchLimit, limit)
		}
		positions := make([][]int, len(sampleCounts))
		for _, position := range random.Perm(len(roster.Members)) {
			hospital := roster.Members[position].Hospital
			positions[hospital] = append(positions[hospital], position)
		}
		for hospital := range positions {
			if actual := countFilledBatches(t, roster, positions[hospital]); actual > 1+splitCount {
				t.Fatalf("hospital %d needs %d batches, expected at most %d", hospital, actual, 1+splitCount)
			}
		}
	}
	if len(seenCounts) != 4 {
		t.Errorf("the rosters have the split counts %v, expected each from 0 to 3", seenCounts)
	}
}
