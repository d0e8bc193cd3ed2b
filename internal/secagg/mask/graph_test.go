package mask

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

var (
	testDomain       = wire.Domain{Ledger: wire.Digest{1}, Epoch: 2, Round: 3}
	testRosterDigest = wire.Digest{4}
	testModelDigest  = wire.Digest{5}

	equalSizes  = slices.Repeat([]int{40}, 60)
	skewedSizes = append([]int{840, 840}, slices.Repeat([]int{12}, 58)...)
)

// newMembers returns members without keys, in shuffled order and with sparse identifiers.
func newMembers(hospitalSizes []int) []Member {
	var members []Member
	for index, size := range hospitalSizes {
		for range size {
			members = append(members, Member{
				Workstation: uint32(3 * len(members)), Hospital: identity.HospitalIndex(2 * index),
			})
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(members), func(i, j int) {
		members[i], members[j] = members[j], members[i]
	})
	return members
}

func newTestGraph(members []Member) *Graph {
	return NewGraph(testDomain, testRosterDigest, testModelDigest, members, 60)
}

func drawCredited(random *rand.Rand, memberCount int, dropoutFraction float64) []bool {
	isCredited := make([]bool, memberCount)
	for position := range isCredited {
		isCredited[position] = random.Float64() >= dropoutFraction
	}
	return isCredited
}

func drawHospitalSizes(t *rapid.T, maxHospitalCount, maxLargeSize int) []int {
	hospitalCount := rapid.IntRange(0, maxHospitalCount).Draw(t, "smallHospitalCount")
	return append(rapid.SliceOfN(rapid.IntRange(1, maxLargeSize), 1, 2).Draw(t, "largeSizes"),
		rapid.SliceOfN(rapid.IntRange(1, 4), hospitalCount, hospitalCount).Draw(t, "smallSizes")...)
}

func TestGraphIsSymmetricAndBalanced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := drawHospitalSizes(t, 55, 70)
		members := newMembers(sizes)
		graph := newTestGraph(members)
		neighbors := make([][]int, len(members))
		for position := range members {
			neighbors[position] = graph.ListNeighbors(position)
		}
		pairDegrees := make(map[[2]int][]int)
		for position, member := range members {
			degrees := make([]int, len(sizes))
			for index, neighbor := range neighbors[position] {
				if !slices.Contains(neighbors[neighbor], position) ||
					index > 0 && neighbors[position][index-1] >= neighbor {
					t.Fatalf("edge %d-%d is not symmetric, or is repeated", position, neighbor)
				}
				degrees[members[neighbor].Hospital/2]++
			}
			for other, degree := range degrees {
				pair := [2]int{int(member.Hospital / 2), other}
				pairDegrees[pair] = append(pairDegrees[pair], degree)
			}
		}
		for pair, degrees := range pairDegrees {
			lowest, highest := slices.Min(degrees), slices.Max(degrees)
			if pair[0] == pair[1] {
				if expected := min(16, sizes[pair[0]]-1); lowest != expected || highest != expected {
					t.Fatalf("hospital %d: internal degrees from %d to %d, expected %d",
						pair[0], lowest, highest, expected)
				}
			} else if expected := min(int(math.Ceil(48/float64(len(sizes)-1))), sizes[pair[1]]); lowest < expected ||
				highest > lowest+1 {
				t.Fatalf("hospitals %v: degrees from %d to %d, expected at least %d and a spread of at most 1",
					pair, lowest, highest, expected)
			}
		}
	})
}

func TestEdgesDependOnRosterAndRoundOnly(t *testing.T) {
	members := newMembers(equalSizes)
	expected := newTestGraph(members).ListNeighbors(0)
	if len(expected) != 59+16 {
		t.Errorf("degree=%d, expected 75", len(expected))
	}
	if !slices.Equal(NewGraph(testDomain, testRosterDigest, wire.Digest{}, members, 60).ListNeighbors(0), expected) {
		t.Error("the neighbors depend on the model digest")
	}
	nextRound := testDomain
	nextRound.Round++
	for _, graph := range []*Graph{
		NewGraph(nextRound, testRosterDigest, testModelDigest, members, 60),
		NewGraph(testDomain, wire.Digest{}, testModelDigest, members, 60),
	} {
		if slices.Equal(graph.ListNeighbors(0), expected) {
			t.Errorf("round=%d, rosterDigest=%s: the neighbors did not change",
				graph.context.Domain.Round, graph.context.Roster)
		}
	}
}

func TestFindIsolatedMatchesNeighborLists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := drawHospitalSizes(t, 55, 30)
		members := newMembers(sizes)
		graph := newTestGraph(members)
		isCredited := rapid.SliceOfN(rapid.Bool(), len(members), len(members)).Draw(t, "isCredited")
		minimum := rapid.IntRange(0, len(sizes)).Draw(t, "minNeighborHospitals")
		expected := fmt.Sprint(0, 0, false)
		for position := range members {
			hospitals := make(map[identity.HospitalIndex]bool)
			for _, neighbor := range graph.ListNeighbors(position) {
				if isCredited[neighbor] && members[neighbor].Hospital != members[position].Hospital {
					hospitals[members[neighbor].Hospital] = true
				}
			}
			if isCredited[position] && len(hospitals) < minimum {
				expected = fmt.Sprint(position, len(hospitals), true)
				break
			}
		}
		if actual := fmt.Sprint(graph.FindIsolated(isCredited, minimum)); actual != expected {
			t.Fatalf("FindIsolated=%s, expected %s", actual, expected)
		}
	})
}

// computeAbortBound is the union bound on the probability that a credited member of 40-workstation hospitals has
// fewer than 24 credited neighbors, when it has one neighbor in each other live hospital and dropouts are independent.
func computeAbortBound(liveHospitalCount int, dropoutFraction float64) float64 {
	neighborCount := float64(liveHospitalCount - 1)
	tail := 0.0
	for credited := 0.0; credited < 24; credited++ {
		binomial := math.Gamma(neighborCount+1) / math.Gamma(credited+1) / math.Gamma(neighborCount-credited+1)
		tail += binomial * math.Pow(1-dropoutFraction, credited) * math.Pow(dropoutFraction, neighborCount-credited)
	}
	return 40 * float64(liveHospitalCount) * (1 - dropoutFraction) * tail
}

// The first two cases are the documented ones. In the third, aborts are frequent enough to test the bound itself.
func TestAbortProbability(t *testing.T) {
	const trialCount = 100
	members := newMembers(equalSizes)
	graph, random := newTestGraph(members), rand.New(rand.NewPCG(3, 4))
	for _, test := range []struct {
		liveHospitalCount            int
		dropoutFraction, maxBound    float64
		minAbortCount, maxAbortCount int
	}{{41, 0.05, 1e-8, 0, 0}, {60, 0.25, 1e-4, 0, 0}, {41, 0.18, 0.5, 10, 50}} {
		abortCount := 0
		for range trialCount {
			isCredited := drawCredited(random, len(members), test.dropoutFraction)
			for position, member := range members {
				isCredited[position] = isCredited[position] && int(member.Hospital/2) < test.liveHospitalCount
			}
			if _, _, isFound := graph.FindIsolated(isCredited, 24); isFound {
				abortCount++
			}
		}
		bound := computeAbortBound(test.liveHospitalCount, test.dropoutFraction)
		t.Logf("%+v: bound=%.2g, abortCount=%d of %d", test, bound, abortCount, trialCount)
		if bound > test.maxBound || abortCount < test.minAbortCount || abortCount > test.maxAbortCount {
			t.Error("bound or abortCount is outside its range")
		}
	}
}

func BenchmarkFindIsolated(b *testing.B) {
	for _, sizes := range [][]int{equalSizes, skewedSizes, slices.Repeat([]int{167}, 60)} {
		members := newMembers(sizes)
		graph, isCredited := newTestGraph(members), drawCredited(rand.New(rand.NewPCG(1, 1)), len(members), 0.05)
		b.Run(fmt.Sprintf("members=%d/largest=%d", len(members), sizes[0]), func(b *testing.B) {
			for b.Loop() {
				graph.FindIsolated(isCredited, 24)
			}
		})
	}
}

// This is the part of a workstation's masking that grows with the whole roster.
func BenchmarkNewGraphAndListNeighbors(b *testing.B) {
	members := newMembers(slices.Repeat([]int{400}, 60))
	for b.Loop() {
		newTestGraph(members).ListNeighbors(0)
	}
}
