package round_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
)

func (fixture *fixture) listWeights() (weights []uint64) {
	for position := range fixture.Roster.Members {
		weights = append(weights, fixture.Roster.GetMemberWeight(position).SampleCount)
	}
	return weights
}

// The first of two large hospitals checks in and never uploads. Protocol 3 aborts.
func TestLargeHospitalThatDropsOutAbortsNoRound(t *testing.T) {
	for _, isProtocol3 := range []bool{false, true} {
		state := newSizedFixture(repeatValue(2, 4))
		if isProtocol3 {
			state.Snapshot.Version = 3
		}
		state.sealRoster(slices.Concat(listEqualCheckIns(2, 2, 4000), listEqualCheckIns(2, 2, 100)))
		reason := state.closeUploads(func(position int) bool { return position >= 2 })
		if (reason != "") != isProtocol3 {
			t.Errorf("isProtocol3=%t: the abort reason is %q", isProtocol3, reason)
		}
	}
}

func TestTinySampleCountsChangeNoComparableWeight(t *testing.T) {
	for _, test := range []struct {
		sampleCounts [][]uint32
		expected     []uint64
	}{
		{[][]uint32{{4000}, {2000}, {1000}, {1}}, []uint64{4000, 2000, 1000, 125}},
		// Further workstations of the last hospital gain nothing.
		{[][]uint32{{4000}, {2000}, {1000}, {1, 2, 1, 1}}, []uint64{4000, 2000, 1000, 1, 125, 1, 1}},
		// The heavy updates cover each other without the last hospital.
		{[][]uint32{{4000, 4000}, {2000, 2000}, {1000, 1000}, {1}}, []uint64{4000, 4000, 2000, 2000, 1000, 1000, 1}},
	} {
		var enrolledCounts []int
		for _, counts := range test.sampleCounts {
			enrolledCounts = append(enrolledCounts, len(counts))
		}
		state := newSizedFixture(enrolledCounts)
		state.sealRoster(test.sampleCounts)
		if actual := state.listWeights(); !slices.Equal(actual, test.expected) {
			t.Errorf("%v: the weights are %v, expected %v", test.sampleCounts, actual, test.expected)
		}
	}
}

func TestFaultyHospitalsNeitherAbortARoundNorFlattenItsWeights(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		enrolledCounts := rapid.SliceOfN(rapid.IntRange(1, 12), 4, 13).Draw(t, "enrolledCounts")
		var sampleCounts [][]uint32
		for _, count := range enrolledCounts {
			scale := rapid.SampledFrom([]uint32{1, 100, 20_000}).Draw(t, "scale")
			counts := rapid.SliceOfN(rapid.Uint32Range(scale, 5*scale), count, count).Draw(t, "sampleCounts")
			sampleCounts = append(sampleCounts, counts)
		}
		state := newSizedFixture(enrolledCounts)
		state.sealRoster(sampleCounts)
		weights := state.listWeights()
		floor := (slices.Max(weights) + 31) / 32
		var totalWeight uint64
		for position, sampleCount := range slices.Concat(sampleCounts...) {
			capped := uint64(min(sampleCount, state.Roster.WeightCap))
			if actual := weights[position]; actual != capped && actual != max(capped, floor) {
				t.Fatalf("position %d has weight %d, expected %d or %d", position, actual, capped, max(capped, floor))
			}
			totalWeight += weights[position]
		}
		if totalWeight != state.Roster.TotalWeight {
			t.Fatalf("TotalWeight=%d, expected %d", state.Roster.TotalWeight, totalWeight)
		}
		faultyCount := rapid.IntRange(1, identity.GetFaultLimit(len(enrolledCounts))).Draw(t, "faultyCount")
		reason := state.closeUploads(func(position int) bool {
			return int(state.Roster.Members[position].Hospital) >= faultyCount
		})
		if reason != "" {
			t.Fatalf("the dropout of %d hospitals aborts the round: %s", faultyCount, reason)
		}
	})
}
