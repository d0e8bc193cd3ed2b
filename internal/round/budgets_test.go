package round_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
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

// sealTwoLayerRoster returns a sealed round of parameterCount parameters, and the error with which founding refuses it.
func sealTwoLayerRoster(parameterCount, ownBatchLimit int, sampleCounts [][]uint32) (*round.State, error) {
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
	fixture.State, _ = round.Open(fixture.Snapshot)
	fixture.sealRoster(sampleCounts)
	return fixture.State, members.CheckPrecision(nil)
}

func TestRosterThatFoundingAcceptsIsPreciseWithTwoLayers(t *testing.T) {
	for _, test := range []struct{ hospitalCount, quota, parameterCount int }{
		{4, 400, 5e6}, {60, 400, 5e6}, {60, 40, 100e6},
	} {
		for _, ratio := range []uint32{1, 2, 4} {
			sampleCounts := repeatValue(repeatValue[uint32](100, test.quota), test.hospitalCount-1)
			state, err := sealTwoLayerRoster(test.parameterCount, 12,
				append(sampleCounts, repeatValue(100*ratio, test.quota)))
			if err != nil {
				t.Fatal(err)
			}
			roundingError := state.Study.Manifest.ComputeRoundingError(state.GetEncoding())
			splitCount := state.Roster.GetSplitCount()
			if err := model.CheckPrecision(roundingError); err != nil || splitCount >= int(ratio) {
				t.Errorf("%+v, ratio=%d: splitCount=%d, expected less than ratio; err=%v", test, ratio, splitCount, err)
			}
		}
	}
}

// 26 of 60 hospitals are nearly weightless, so the one at the weight cap has 6.4 times the mean weight.
func TestHospitalAtSixTimesTheMeanWeightKeepsThePrecision(t *testing.T) {
	const quota = 400
	state, err := sealTwoLayerRoster(5e6, 12, slices.Concat(repeatValue(repeatValue[uint32](1, quota), 26),
		repeatValue(repeatValue[uint32](100, quota), 33), repeatValue(repeatValue[uint32](400, quota), 1)))
	err = cmp.Or(err, model.CheckPrecision(state.Study.Manifest.ComputeRoundingError(state.GetEncoding())))
	if err != nil {
		t.Error(err)
	}
}

// With an own_batch_budget of 2, no slot is left for a split batch.
func TestBatchLimitThatLosesThePrecisionIsRefused(t *testing.T) {
	const quota, expected = 400, "raise own_batch_budget=2 to at least 9"
	_, err := sealTwoLayerRoster(5e6, 2,
		append(repeatValue(repeatValue[uint32](100, quota), 3), repeatValue[uint32](400, quota)))
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

// computeTotalRoundingError returns the sum of the members' squared rounding errors over that of their squared norms.
func computeTotalRoundingError(state *round.State) float64 {
	squareSum := 0.0
	for position := range state.Roster.Members {
		weight := state.Roster.GetMemberWeight(position)
		squareSum += math.Pow(float64(weight.SampleCount)/float64(weight.TotalSampleCount), 2)
	}
	return state.Study.Manifest.ComputeRoundingError(state.GetEncoding()) /
		(squareSum * float64(len(state.Roster.Members)))
}

// Some members of one hospital are at the weight cap, just enough others set that cap, and the rest have one sample.
func TestLargestAcceptedModelIsPreciseUnderAnyWeights(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		quota := 20 + random.IntN(60)
		ownBatchLimit := 2 + random.IntN(11)
		sampleCounts := make([][]uint32, 4+random.IntN(40))
		for hospital := range sampleCounts {
			sampleCounts[hospital] = repeatValue[uint32](1, quota)
			copy(sampleCounts[hospital], repeatValue[uint32](100, quota/4+1))
		}
		copy(sampleCounts[0], repeatValue[uint32](400, quota>>random.IntN(3)))
		state, _ := sealTwoLayerRoster(1, ownBatchLimit, sampleCounts)
		members := *state.Membership
		parameterCount := sort.Search(1e10, func(count int) bool {
			members.Manifest = *model.NewFlatManifest(count + 1)
			return members.CheckPrecision(nil) != nil
		})
		state, err := sealTwoLayerRoster(parameterCount, ownBatchLimit, sampleCounts)
		if actual := computeTotalRoundingError(state); err != nil || actual > 0.01 {
			t.Errorf("%d hospitals of %d, ownBatchLimit=%d, parameterCount=%d: err=%v, roundingError=%g, expected at "+
				"most 0.01", len(sampleCounts), quota, ownBatchLimit, parameterCount, err, actual)
		}
	}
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
		state, _ := sealTwoLayerRoster(100e6, ownBatchLimit, sampleCounts)
		roster := state.Roster
		splitCount := roster.GetSplitCount()
		seenCounts[splitCount] = true
		if limit := ownBatchLimit - 2; splitCount > limit {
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
