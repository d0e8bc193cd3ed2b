package mask

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

type hospitalSet = map[identity.HospitalIndex]bool

// ringFixture is a graph with members, under an arbitrary roster digest.
type ringFixture struct {
	*Graph
	validatorCount int
	sizes          []int
	neighbors      [][]int
}

func drawRing(t *rapid.T) *ringFixture {
	ring := &ringFixture{validatorCount: rapid.SampledFrom([]int{4, 7, 60, 61, 64}).Draw(t, "validatorCount")}
	ring.sizes = rapid.SliceOfN(rapid.IntRange(1, 3), 60, 130).Draw(t, "sizes")
	digest := wire.HashBytes(wire.Encode(rapid.Uint64().Draw(t, "seed")))
	ring.Graph = NewGraph(testDomain, digest, testModelDigest, newMembers(ring.sizes), ring.validatorCount)
	for position := range ring.members {
		ring.neighbors = append(ring.neighbors, ring.ListNeighbors(position))
	}
	return ring
}

func (ring *ringFixture) collectHospitals(positions []int) hospitalSet {
	hospitals := hospitalSet{}
	for _, position := range positions {
		hospitals[ring.members[position].Hospital] = true
	}
	return hospitals
}

func TestRingGivesEachWorkstationABoundedNumberOfAdjacentHospitals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ring := drawRing(t)
		expected := min(len(ring.sizes)-1, max(60, (ring.validatorCount+1)/2*2))
		visited := make([][]int, len(ring.members))
		ring.visitEdges(func(first, second int) {
			visited[first] = append(visited[first], second)
			visited[second] = append(visited[second], first)
		})
		for position, neighbors := range ring.neighbors {
			hospitals := ring.collectHospitals(neighbors)
			delete(hospitals, ring.members[position].Hospital)
			if len(hospitals) != expected {
				t.Fatalf("position %d has neighbors in %d hospitals, expected %d others",
					position, len(hospitals), expected)
			}
			// The masks cancel only if validators visit exactly the edges that both ends list.
			if !slices.Equal(neighbors, slices.Sorted(slices.Values(visited[position]))) {
				t.Fatalf("position %d lists %v, but its edges lead to %v", position, neighbors, visited[position])
			}
		}
	})
}

func TestRingOfProtocol3JoinsHospitalsOfSimilarSizes(t *testing.T) {
	// In a random order, the mean degree is 79.
	const maxMeanDegree = 64
	sizes := make([]int, 600)
	for index := range sizes {
		sizes[index] = 1 + index%60
	}
	graph := NewGraph(testDomain, wire.Digest{}, testModelDigest, newMembers(sizes), 60)
	graph.SortRingBySize()
	edgeCount := 0
	graph.visitExternalEdges(func(int, int) { edgeCount++ })
	if meanDegree := 2 * edgeCount / len(graph.members); meanDegree > maxMeanDegree {
		t.Errorf("the mean degree is %d, expected at most %d", meanDegree, maxMeanDegree)
	}
}

// listComponent returns the credited honest members that are connected to start. A coalition learns their sum.
func (ring *ringFixture) listComponent(start int, isCredited []bool, coalition hospitalSet) []int {
	component := []int{start}
	for index := 0; index < len(component); index++ {
		for _, neighbor := range ring.neighbors[component[index]] {
			isHidden := isCredited[neighbor] && !coalition[ring.members[neighbor].Hospital]
			if isHidden && !slices.Contains(component, neighbor) {
				component = append(component, neighbor)
			}
		}
	}
	return component
}

// The coalition is the f hospitals that follow the victim on the ring, and it lets only honestCount others be credited.
func TestCoalitionOnTheRingExposesNoSmallSumAndForcesNoAbort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ring := drawRing(t)
		faultLimit := identity.GetFaultLimit(ring.validatorCount)
		minNeighborHospitals := faultLimit + 1 + faultLimit/4
		minHonestCount := minNeighborHospitals - faultLimit + 1
		order := slices.SortedStableFunc(slices.Values(ring.hospitals), func(left, right hospital) int {
			return left.ringIndex - right.ringIndex
		})
		coalition := hospitalSet{}
		for _, faulty := range order[1 : 1+faultLimit] {
			coalition[faulty.id] = true
		}
		creditHospitals := func(credited []hospital) []bool {
			isCredited := make([]bool, len(ring.members))
			for _, listed := range credited {
				for _, position := range listed.positions {
					isCredited[position] = true
				}
			}
			return isCredited
		}
		for honestCount := 1; honestCount <= minHonestCount; honestCount++ {
			_, _, isAborted := ring.FindIsolated(creditHospitals(order[:faultLimit+honestCount]), minNeighborHospitals)
			if isAborted != (honestCount < minHonestCount) {
				t.Fatalf("isAborted is %t with %d honest hospitals of %d", isAborted, honestCount, minHonestCount)
			}
		}

		// Credited hospitals elsewhere on the ring add survivors, but do not hide the victim.
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "dropoutSeed"), 0))
		near := order[:faultLimit+1+random.IntN(2*minHonestCount)]
		isCredited := creditHospitals(slices.Concat(near, order[len(order)/2:][:minNeighborHospitals+1]))
		_, _, isAborted := ring.FindIsolated(isCredited, minNeighborHospitals)
		exposed := ring.collectHospitals(ring.listComponent(int(order[0].positions[0]), isCredited, coalition))
		if !isAborted && len(exposed) < minHonestCount {
			t.Fatalf("a sum over %d hospitals is exposed, expected at least %d", len(exposed), minHonestCount)
		}

		maxSetting := identity.GetQuorum(min(ring.validatorCount, len(order))) - 1
		withoutCoalition := creditHospitals(slices.Concat(order[:1], order[1+faultLimit:]))
		if _, count, isAborted := ring.FindIsolated(withoutCoalition, maxSetting); isAborted &&
			len(order) >= ring.validatorCount {
			t.Fatalf("f absent hospitals leave %d adjacent ones, expected at least %d", count, maxSetting)
		}
	})
}

func TestRandomRingOfUnevenHospitalsHasABoundedMeanDegree(t *testing.T) {
	sizes := make([]int, 600)
	for index := range sizes {
		sizes[index] = 1 + index%60
	}
	graph := NewGraph(testDomain, wire.Digest{}, testModelDigest, newMembers(sizes), 60)
	edgeCount := 0
	graph.visitExternalEdges(func(int, int) { edgeCount++ })
	if meanDegree := 2 * edgeCount / len(graph.members); meanDegree > 80 {
		t.Errorf("the mean degree is %d, expected at most 80", meanDegree)
	}
}
