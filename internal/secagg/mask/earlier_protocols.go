package mask

import "slices"

// RemoveInternalEdges gives a new graph the edges of protocols 1 to 4, whose stored blocks need them to replay.
func (graph *Graph) RemoveInternalEdges() { graph.internalDegree = 0 }

// SortRingBySize gives a new graph the ring of protocol 3, whose stored blocks need it to replay.
func (graph *Graph) SortRingBySize() {
	if graph.ring == nil {
		return
	}
	indexes := graph.shuffleHospitals()
	slices.SortStableFunc(indexes, func(left, right int32) int {
		return len(graph.hospitals[left].positions) - len(graph.hospitals[right].positions)
	})
	graph.arrangeRing(indexes)
}
