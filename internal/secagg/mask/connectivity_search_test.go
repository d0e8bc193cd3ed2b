package mask

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// drawSparseGraph returns 5 to 9 hospitals of 1 to 40 members on a ring, with an internal degree of at most 4. Unlike
// the protocol's degrees, these split hospitals into several groups and need paths between them.
func drawSparseGraph(random *rand.Rand) *Graph {
	sizes := make([]int, 5+random.IntN(5))
	for index := range sizes {
		sizes[index] = 1 + random.IntN([]int{2, 12, 40}[random.IntN(3)])
	}
	graph := NewGraph(testDomain, wire.HashBytes(wire.Encode(random.Uint64())), testModelDigest, newMembers(sizes), 4)
	graph.internalDegree = 2 * random.IntN(3)
	graph.degree = 2 + 2*random.IntN((len(sizes)-1)/2)
	graph.arrangeRing(graph.shuffleHospitals())
	return graph
}

func TestFindSeparableAcceptsNoSeparableRoundOfUnequalHospitals(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	var acceptedCount, separableCount int
	for graphIndex := range 300 {
		graph := drawSparseGraph(random)
		neighbors := listAllNeighbors(graph)
		for trial := range 20 {
			faultLimit := 1 + random.IntN(3)
			isCredited := drawCredited(random, len(graph.members), 0.9*random.Float64())
			_, isFound := graph.FindSeparable(isCredited, faultLimit)
			switch isConnected := isConnectedWithoutAny(graph, neighbors, isCredited, faultLimit); {
			case !isConnected && !isFound:
				t.Fatalf("graph %d, trial %d passes, but %d hospitals disconnect it", graphIndex, trial, faultLimit)
			case !isConnected:
				separableCount++
			case !isFound:
				acceptedCount++
			}
		}
	}
	t.Logf("%d accepted, %d separable", acceptedCount, separableCount)
	if min(acceptedCount, separableCount) < 1000 {
		t.Error("expected at least 1000 trials of each kind")
	}
}

// splitHospitals credits every member but those of the hospitals at faultyIndexes. Of these it credits only members
// without a credited colleague among their neighbors, so that each is a group of its own.
func splitHospitals(graph *Graph, faultyIndexes []int) (isCredited []bool) {
	isCredited = slices.Repeat([]bool{true}, len(graph.members))
	walker := edgeWalker{graph: graph}
	for _, index := range faultyIndexes {
		walker.visitHospitalEdges(index, func(int, int) {}) // This leaves the hospital's ring in walker.larger.
		for ringIndex, position := range walker.larger {
			const spacing = internalDegree/2 + 1
			isCredited[position] = ringIndex%spacing == 0 && (ringIndex == 0 || ringIndex+spacing <= len(walker.larger))
		}
	}
	return isCredited
}

// splitCase is a roster on which f adjacent hospitals split into as many groups as they can.
type splitCase struct{ validatorCount, hospitalCount, honestSize, faultySize int }

func (test splitCase) drawRound(random *rand.Rand) (graph *Graph, isCredited []bool) {
	faultLimit := identity.GetFaultLimit(test.validatorCount)
	sizes := slices.Repeat([]int{test.honestSize}, test.hospitalCount)
	// The first group joins first, so the faulty hospitals have the lowest indexes.
	var faultyIndexes []int
	for index := range faultLimit {
		sizes[index] = test.faultySize
		faultyIndexes = append(faultyIndexes, index)
	}
	graph = NewGraph(testDomain, wire.HashBytes(wire.Encode(random.Uint64())), testModelDigest, newMembers(sizes),
		test.validatorCount)
	if graph.ring != nil && random.IntN(2) == 0 {
		graph.arrangeRing(slices.Sorted(slices.Values(graph.ring)))
	}
	return graph, splitHospitals(graph, faultyIndexes)
}

func TestSplitHospitalsCannotForceAnAbort(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 14))
	for _, test := range []splitCase{
		{4, 4, 1, 600}, {4, 4, 600, 600}, {7, 7, 200, 30}, {60, 60, 1, 100}, {60, 60, 40, 40}, {60, 62, 20, 20},
		{60, 68, 20, 40}, {60, 80, 2, 100}, {60, 200, 2, 100}, {148, 160, 3, 30}, {148, 300, 3, 30},
	} {
		for trial := range 6 {
			graph, isCredited := test.drawRound(random)
			if _, isFound := graph.FindSeparable(isCredited, identity.GetFaultLimit(test.validatorCount)); isFound {
				t.Errorf("%+v: trial %d aborts", test, trial)
			}
		}
	}
}

func BenchmarkFindSeparableWithSplitHospitals(b *testing.B) {
	for _, test := range []splitCase{
		{60, 60, 1024, 1024}, {60, 1024, 45, 1024}, {148, 148, 439, 439}, {148, 1024, 43, 455}, {148, 1024, 63, 63},
	} {
		graph, isCredited := test.drawRound(rand.New(rand.NewPCG(1, 1)))
		b.Run(fmt.Sprint(test), func(b *testing.B) {
			for b.Loop() {
				graph.FindSeparable(isCredited, identity.GetFaultLimit(test.validatorCount))
			}
		})
	}
}
