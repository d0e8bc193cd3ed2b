// Package mask derives a round's neighbor graph and the mask terms that cancel in the sum of its updates.
//
// A workstation adds a self mask and, for each neighbor, a pair mask that the neighbor subtracts. The sum of the
// credited masked updates and the unmasking terms is exactly the sum of the credited updates.
// A second mask layer adds another pair mask on each edge, from independent keys.
// The package has no I/O or clock.
package mask

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// targetDegree is the least number of a member's neighbors in other hospitals, if those are large enough.
const targetDegree = 48

// internalDegree is the number of a member's neighbors in its own hospital, if that is large enough. A hospital's
// credited members then stay connected unless 8 consecutive ones on its ring drop out, twice.
const internalDegree = 16

// minHospitalDegree is the number of hospitals that are adjacent to each one on a roster with more than that. It keeps
// aborts by chance as rare as in a consortium of 60 validators and no members.
const minHospitalDegree = 60

// Member is a workstation on the roster. Its position is its index in the roster.
type Member struct {
	Workstation   uint32
	Hospital      identity.HospitalIndex
	MaskPublicKey escrow.Point
}

// Graph is the neighbor graph of one roster. It stores no edges, is immutable and is safe for concurrent use.
type Graph struct {
	context  Context
	edgeSeed wire.Digest
	members  []Member
	// secondKeys holds the public keys of the second mask layer by position, or is nil.
	secondKeys []escrow.Point
	// hospitals is sorted by id.
	hospitals []hospital
	// degree is the number of hospitals that are adjacent to each one. If that is not all others, ring lists the
	// indexes of hospitals, and each is adjacent to the degree/2 nearest on either side.
	degree int
	ring   []int32
	// internalDegree is 0 before protocol 5.
	internalDegree int
}

type hospital struct {
	id        identity.HospitalIndex
	positions []int32
	ringIndex int
}

// NewGraph returns the graph of members, which the caller must not modify afterwards.
// The edges depend on all arguments but modelDigest; the masks depend on that too.
func NewGraph(domain wire.Domain, rosterDigest, modelDigest wire.Digest, members []Member, validatorCount int) *Graph {
	graph := &Graph{
		context:        Context{Domain: domain, Roster: rosterDigest, Model: modelDigest},
		edgeSeed:       domain.Hash("neighbor-graph", rosterDigest),
		members:        members,
		hospitals:      groupByHospital(members),
		internalDegree: internalDegree,
	}
	// With a degree of at least n, any f hospitals leave each other one n−f adjacent hospitals, which exceeds the
	// abort rule's minimum. That holds for every order, so a hospital gains nothing by choosing the roster's digest.
	graph.degree = min(len(graph.hospitals)-1, max(minHospitalDegree, validatorCount+validatorCount%2))
	if graph.degree < len(graph.hospitals)-1 {
		graph.arrangeRing(graph.shuffleHospitals())
	}
	return graph
}

// shuffleHospitals returns the indexes of graph.hospitals in a pseudorandom order. Unlike an order by size, it does not
// let a few hospitals beyond the fault limit surround another (journal/bug-chosen-ring-position.md).
func (graph *Graph) shuffleHospitals() []int32 {
	indexes := make([]int32, len(graph.hospitals))
	for index := range indexes {
		indexes[index] = int32(index)
	}
	var walker edgeWalker
	walker.generator.Seed(graph.context.Domain.Hash("hospital-ring", graph.context.Roster))
	return walker.shufflePositions(nil, indexes)
}

// arrangeRing puts the hospitals with indexes on the two halves of the ring in turn.
func (graph *Graph) arrangeRing(indexes []int32) {
	graph.ring = make([]int32, len(indexes))
	for rank, index := range indexes {
		ringIndex := rank / 2
		if rank%2 == 1 {
			ringIndex = len(indexes) - 1 - ringIndex
		}
		graph.ring[ringIndex] = index
		graph.hospitals[index].ringIndex = ringIndex
	}
}

// listAdjacentHospitals returns the indexes in graph.hospitals of those that are adjacent to the one at ownIndex.
func (graph *Graph) listAdjacentHospitals(ownIndex int) []int {
	indexes := make([]int, 0, graph.degree)
	count := len(graph.hospitals)
	if graph.ring == nil {
		for index := range count {
			if index != ownIndex {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for offset := -graph.degree / 2; offset <= graph.degree/2; offset++ {
		if offset != 0 {
			indexes = append(indexes, int(graph.ring[(graph.hospitals[ownIndex].ringIndex+offset+count)%count]))
		}
	}
	return indexes
}

// groupByHospital is a counting sort, because every workstation runs it on the whole roster.
func groupByHospital(members []Member) []hospital {
	var counts []int
	for index := range members {
		id := int(members[index].Hospital)
		for len(counts) <= id {
			counts = append(counts, 0)
		}
		counts[id]++
	}
	hospitals := make([]hospital, len(counts))
	for id, count := range counts {
		hospitals[id] = hospital{id: identity.HospitalIndex(id), positions: make([]int32, 0, count)}
	}
	for index := range members {
		own := &hospitals[members[index].Hospital]
		own.positions = append(own.positions, int32(index))
	}
	return slices.DeleteFunc(hospitals, func(candidate hospital) bool { return len(candidate.positions) == 0 })
}

// ListNeighbors returns the positions of the neighbors of position in ascending order.
func (graph *Graph) ListNeighbors(position int) []int {
	ownIndex := graph.findHospital(position)
	var neighbors []int
	walker := edgeWalker{graph: graph}
	addNeighbor := func(first, second int) {
		if first == position {
			neighbors = append(neighbors, second)
		} else if second == position {
			neighbors = append(neighbors, first)
		}
	}
	walker.visitHospitalEdges(ownIndex, addNeighbor)
	for _, otherIndex := range graph.listAdjacentHospitals(ownIndex) {
		walker.visitPairEdges(min(ownIndex, otherIndex), max(ownIndex, otherIndex), addNeighbor)
	}
	slices.Sort(neighbors)
	return neighbors
}

// getPairDegree returns the number of neighbors that each member of a hospital has in one of smallerCount members.
func (graph *Graph) getPairDegree(smallerCount int) int {
	return min((targetDegree+graph.degree-1)/graph.degree, smallerCount)
}

// findHospital returns the index in graph.hospitals of the hospital of position.
func (graph *Graph) findHospital(position int) int {
	index, _ := slices.BinarySearchFunc(graph.hospitals, graph.members[position].Hospital,
		func(candidate hospital, id identity.HospitalIndex) int { return cmp.Compare(candidate.id, id) })
	return index
}

// FindIsolated returns the first credited member that has credited neighbors in fewer than minNeighborHospitals
// other hospitals, and the number of those. If there is one, no share of the round may be released.
// isCredited has one element for each position.
func (graph *Graph) FindIsolated(
	isCredited []bool, minNeighborHospitals int,
) (position, hospitalCount int, isFound bool) {
	hospitalCounts := make([]int, len(graph.members))
	// The edges of one pair of hospitals are consecutive, so remembering the last hospital counts each once.
	lastHospitals := slices.Repeat([]int{-1}, len(graph.members))
	countNeighbor := func(position, neighbor int) {
		if id := int(graph.members[neighbor].Hospital); lastHospitals[position] != id {
			lastHospitals[position] = id
			hospitalCounts[position]++
		}
	}
	graph.visitExternalEdges(func(first, second int) {
		if isCredited[first] && isCredited[second] {
			countNeighbor(first, second)
			countNeighbor(second, first)
		}
	})
	for position, hospitalCount := range hospitalCounts {
		if isCredited[position] && hospitalCount < minNeighborHospitals {
			return position, hospitalCount, true
		}
	}
	return 0, 0, false
}
