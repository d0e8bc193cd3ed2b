package mask

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// visitEdges calls visit once for each edge.
func (graph *Graph) visitEdges(visit func(first, second int)) {
	graph.visitInternalEdges(visit)
	graph.visitExternalEdges(visit)
}

// visitInternalEdges calls visit once for each edge within a hospital.
func (graph *Graph) visitInternalEdges(visit func(first, second int)) {
	walker := edgeWalker{graph: graph}
	for index := range graph.hospitals {
		walker.visitHospitalEdges(index, visit)
	}
}

// visitExternalEdges calls visit once for each edge between hospitals, one pair of hospitals after another.
func (graph *Graph) visitExternalEdges(visit func(first, second int)) {
	walker := edgeWalker{graph: graph}
	for higherIndex := range graph.hospitals {
		for _, lowerIndex := range graph.listAdjacentHospitals(higherIndex) {
			if lowerIndex < higherIndex {
				walker.visitPairEdges(lowerIndex, higherIndex, visit)
			}
		}
	}
}

// edgeWalker holds the buffers that one goroutine reuses between pairs of hospitals.
type edgeWalker struct {
	graph           *Graph
	generator       rand.ChaCha8
	larger, smaller []int32
}

func (walker *edgeWalker) seedGenerator(first, second hospital) {
	pairSeed := walker.graph.edgeSeed
	binary.BigEndian.PutUint16(pairSeed[0:], uint16(first.id))
	binary.BigEndian.PutUint16(pairSeed[2:], uint16(second.id))
	walker.generator.Seed(pairSeed)
}

// visitHospitalEdges calls visit for each edge within one hospital. Its members are shuffled onto a ring, on which each
// is joined to the internalDegree/2 nearest on either side.
func (walker *edgeWalker) visitHospitalEdges(hospitalIndex int, visit func(first, second int)) {
	own := walker.graph.hospitals[hospitalIndex]
	walker.seedGenerator(own, own)
	walker.larger = walker.shufflePositions(walker.larger, own.positions)
	ring := walker.larger
	for distance := 1; distance <= min(walker.graph.internalDegree, len(ring))/2; distance++ {
		starts := ring
		if 2*distance == len(ring) {
			starts = ring[:distance] // Opposite members have one edge, not one on either side.
		}
		for index, position := range starts {
			visit(int(position), int(ring[(index+distance)%len(ring)]))
		}
	}
}

// visitPairEdges calls visit for each edge between two hospitals. Both are shuffled; member i of the larger one is
// then joined to pairDegree consecutive members of the smaller one, from index ⌊i·len(smaller)/len(larger)⌋,
// cyclically. Within each of the two hospitals, degrees differ by at most one.
func (walker *edgeWalker) visitPairEdges(lowerIndex, higherIndex int, visit func(first, second int)) {
	graph := walker.graph
	larger, smaller := graph.hospitals[lowerIndex], graph.hospitals[higherIndex]
	walker.seedGenerator(larger, smaller)
	if len(larger.positions) < len(smaller.positions) {
		larger, smaller = smaller, larger
	}
	walker.larger = walker.shufflePositions(walker.larger, larger.positions)
	walker.smaller = walker.shufflePositions(walker.smaller, smaller.positions)

	pairDegree := graph.getPairDegree(len(walker.smaller))
	walker.smaller = append(walker.smaller, walker.smaller[:pairDegree]...) // Unrolls the cycle.
	start, remainder := 0, 0
	for _, position := range walker.larger {
		for _, neighbor := range walker.smaller[start : start+pairDegree] {
			visit(int(position), int(neighbor))
		}
		if remainder += len(smaller.positions); remainder >= len(larger.positions) {
			start, remainder = start+1, remainder-len(larger.positions)
		}
	}
}

// shufflePositions returns a permutation of positions in the storage of buffer. The permutation is part of the
// protocol, so it depends on the specified ChaCha8 stream only and not on the algorithm of rand.Shuffle.
func (walker *edgeWalker) shufflePositions(buffer, positions []int32) []int32 {
	buffer = append(buffer[:0], positions...)
	for index := 1; index < len(buffer); index++ {
		other, _ := bits.Mul64(walker.generator.Uint64(), uint64(index+1))
		buffer[index], buffer[other] = buffer[other], buffer[index]
	}
	return buffer
}
