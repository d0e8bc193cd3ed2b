package mask

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// isConnectedWithout reports whether the credited members outside the hospitals in removedMask are connected.
func isConnectedWithout(graph *Graph, neighbors [][]int, isCredited []bool, removedMask uint) bool {
	isUnreached := make([]bool, len(isCredited))
	for position := range isUnreached {
		isUnreached[position] = isCredited[position] && removedMask>>graph.findHospital(position)&1 == 0
	}
	var visit func(position int)
	visit = func(position int) {
		if position >= 0 && isUnreached[position] {
			isUnreached[position] = false
			for _, neighbor := range neighbors[position] {
				visit(neighbor)
			}
		}
	}
	visit(slices.Index(isUnreached, true))
	return !slices.Contains(isUnreached, true)
}

func isConnectedWithoutAny(graph *Graph, neighbors [][]int, isCredited []bool, faultLimit int) bool {
	for removedMask := range uint(1) << len(graph.hospitals) {
		if bits.OnesCount(removedMask) <= faultLimit && !isConnectedWithout(graph, neighbors, isCredited, removedMask) {
			return false
		}
	}
	return true
}

func listAllNeighbors(graph *Graph) (neighbors [][]int) {
	for position := range graph.members {
		neighbors = append(neighbors, graph.ListNeighbors(position))
	}
	return neighbors
}

func TestFindSeparableMatchesTheRemovalOfAnyTwoHospitals(t *testing.T) {
	const faultLimit = 2
	random := rand.New(rand.NewPCG(5, 6))
	graph := newTestGraph(newMembers(slices.Repeat([]int{60}, 7)))
	neighbors := listAllNeighbors(graph)
	var connectedCount, disconnectedCount, falseAbortCount int
	for trial := range 3000 {
		isCredited := drawCredited(random, len(graph.members), 0.7+0.26*random.Float64())
		_, isFound := graph.FindSeparable(isCredited, faultLimit)
		switch isConnected := isConnectedWithoutAny(graph, neighbors, isCredited, faultLimit); {
		case !isConnected && !isFound:
			t.Fatalf("trial %d passes, but two hospitals disconnect it", trial)
		case !isConnected:
			disconnectedCount++
		default:
			connectedCount++
			if _, _, isIsolated := graph.FindIsolated(isCredited, faultLimit+1); isFound && !isIsolated {
				falseAbortCount++
			}
		}
	}
	t.Logf("%d disconnected, %d connected, of which %d abort", disconnectedCount, connectedCount, falseAbortCount)
	if min(connectedCount, disconnectedCount) < 500 || falseAbortCount > connectedCount/10 {
		t.Error("expected at least 500 trials of each kind, and aborts in at most a tenth of the connected ones")
	}
}

// With one group in each hospital, the rule is vertex connectivity, so it has no false abort either.
func TestFindSeparableIsExactOnARingOfWholeHospitals(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	graph := newTestGraph(newMembers(slices.Repeat([]int{1}, 14)))
	graph.arrangeRing(graph.shuffleHospitals())
	counts := map[bool]int{}
	for trial := range 1500 {
		graph.degree = 4 + 2*random.IntN(3)
		faultLimit := 1 + random.IntN(4)
		isCredited := drawCredited(random, len(graph.members), 0.25)
		_, isFound := graph.FindSeparable(isCredited, faultLimit)
		if isFound == isConnectedWithoutAny(graph, listAllNeighbors(graph), isCredited, faultLimit) {
			t.Fatalf("trial %d: isFound is %t for degree %d and faultLimit %d",
				trial, isFound, graph.degree, faultLimit)
		}
		counts[isFound]++
	}
	if min(counts[false], counts[true]) < 300 {
		t.Errorf("the counts by result are %v, expected at least 300 of each", counts)
	}
}

// failureCase is a round in which whole hospitals and single workstations fail after the roster.
type failureCase struct {
	hospitalCount, hospitalSize, validatorCount int
	failedHospitalCount                         int
	// survivorFraction applies to the failed hospitals, and dropoutFraction to the others.
	survivorFraction, dropoutFraction float64
}

var ordinaryFailures = []failureCase{
	{60, 40, 60, 0, 0, 0.05}, {60, 40, 60, 19, 0, 0.05}, {60, 40, 60, 19, 0.1, 0.05}, {60, 40, 60, 0, 0, 0.25},
	{60, 1, 60, 19, 0, 0.05}, {4, 1, 4, 1, 0, 0}, {4, 600, 4, 1, 0, 0.05}, {4, 600, 4, 1, 0.1, 0.6},
	{120, 4, 31, 36, 0, 0.05}, {600, 4, 60, 180, 0, 0.05}, {1024, 1, 148, 307, 0, 0},
	{68, 40, 60, 19, 0.1, 0.05},
}

func (test failureCase) drawRound(random *rand.Rand, members []Member) (graph *Graph, isCredited []bool) {
	graph = NewGraph(testDomain, wire.HashBytes(wire.Encode(random.Uint64())), testModelDigest, members,
		test.validatorCount)
	isCredited = drawCredited(random, len(members), test.dropoutFraction)
	for position, member := range members {
		if int(member.Hospital/2) < test.failedHospitalCount {
			isCredited[position] = random.Float64() < test.survivorFraction
		}
	}
	return graph, isCredited
}

func TestConnectivityRuleAbortsNoOrdinaryRound(t *testing.T) {
	for _, test := range ordinaryFailures {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(9, 10))
			members := newMembers(slices.Repeat([]int{test.hospitalSize}, test.hospitalCount))
			for trial := range 30 {
				graph, isCredited := test.drawRound(random, members)
				if _, isFound := graph.FindSeparable(isCredited, identity.GetFaultLimit(test.validatorCount)); isFound {
					t.Fatalf("trial %d aborts", trial)
				}
			}
		})
	}
}

func BenchmarkFindSeparable(b *testing.B) {
	for _, test := range []failureCase{
		{60, 40, 60, 0, 0, 0.05}, {60, 400, 60, 0, 0, 0.05}, {600, 40, 60, 0, 0, 0.05}, {600, 40, 60, 180, 0, 0.05},
		{1024, 4, 148, 307, 0, 0.05},
	} {
		members := newMembers(slices.Repeat([]int{test.hospitalSize}, test.hospitalCount))
		graph, isCredited := test.drawRound(rand.New(rand.NewPCG(1, 1)), members)
		b.Run(fmt.Sprint(test), func(b *testing.B) {
			for b.Loop() {
				graph.FindSeparable(isCredited, identity.GetFaultLimit(test.validatorCount))
			}
		})
	}
}
