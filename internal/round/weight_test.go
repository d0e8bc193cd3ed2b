package round_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
)

func TestWeightsOfASmallConsortium(t *testing.T) {
	for _, test := range []struct {
		sampleCounts   [][]uint32
		expected       []uint64
		weightCapRatio int
	}{
		{[][]uint32{{400}, {200}, {100}, {20}}, []uint64{400, 200, 100, 20}, 0},
		{[][]uint32{{100_000}, {100}, {100}, {100}}, []uint64{400, 100, 100, 100}, 0},
		{[][]uint32{{100_000}, {100}, {100}, {1}}, []uint64{100_000, 100, 100, 1}, 100_000},
		{[][]uint32{{65_536}, {65_536}, {65_536}, {1}}, []uint64{65_536, 65_536, 65_536, 1}, 65_536},
	} {
		state := newSizedFixture(repeatValue(1, 4))
		state.Study.Settings.WeightCapRatio = test.weightCapRatio
		state.sealRoster(test.sampleCounts)
		var total uint64
		for position, expected := range test.expected {
			total += expected
			if actual := state.Roster.GetMemberWeight(position).SampleCount; actual != expected {
				t.Errorf("%v: position %d has weight %d, expected %d", test.sampleCounts, position, actual, expected)
			}
		}
		reason := state.closeUploads(func(position int) bool { return position != 1 })
		if reason != "" {
			t.Fatalf("%v: one dropout aborts the round: %s", test.sampleCounts, reason)
		}
		expected := model.Weight{SampleCount: total - test.expected[1], TotalSampleCount: total}
		if actual := state.GetClosure().Weight; actual != expected {
			t.Errorf("%v: the credited weight is %v, expected %v", test.sampleCounts, actual, expected)
		}
	}
}

func TestFalseSampleCountsKeepTheWeightCapInTheHonestRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		enrolledCounts := rapid.SliceOfN(rapid.IntRange(1, 12), 4, 13).Draw(t, "enrolledCounts")
		faultLimit := identity.GetFaultLimit(len(enrolledCounts))
		var sampleCounts [][]uint32
		for hospital, count := range enrolledCounts {
			generator := rapid.Uint32Range(20, 5000)
			if hospital < faultLimit {
				generator = rapid.SampledFrom([]uint32{1, 100_000})
			}
			sampleCounts = append(sampleCounts, rapid.SliceOfN(generator, count, count).Draw(t, "sampleCounts"))
		}
		state := newSizedFixture(enrolledCounts)
		state.sealRoster(sampleCounts)
		reason := state.closeUploads(selectAll)
		if reason != "" {
			t.Fatalf("sample counts alone abort the round: %s", reason)
		}
		honestCounts := slices.Sorted(slices.Values(slices.Concat(sampleCounts[faultLimit:]...)))
		low := 4 * honestCounts[0]
		high := 4 * honestCounts[len(honestCounts)-state.Directory.ComputeMinSurvivorCount()]
		if actual := state.Roster.WeightCap; actual < low || actual > high {
			t.Fatalf("the weight cap is %d, expected %d to %d", actual, low, high)
		}
	})
}
