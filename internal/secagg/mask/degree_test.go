package mask

import (
	"testing"

	"pgregory.net/rapid"
)

func TestDegreeBoundExceedsEachDegreeByLessThanTheHospitalCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := drawHospitalSizes(t, 20, 70)
		members := newMembers(sizes)
		graph := newTestGraph(members)
		for position := range members {
			degree, bound := len(graph.ListNeighbors(position)), graph.ComputeDegreeBound(position)
			if degree > bound || bound >= degree+len(sizes) {
				t.Fatalf("position %d has degree %d and the bound %d", position, degree, bound)
			}
		}
	})
}
