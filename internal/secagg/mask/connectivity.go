package mask

import (
	"math"
	"slices"
)

// FindSeparable returns a credited member that faultLimit hospitals might separate from other credited members. They
// could then unmask the sum of each part. If there is none, the credited members outside any faultLimit hospitals are
// connected. The converse can fail if hospitals have split into many groups (journal/connectivity-rule.md).
//
// It grows a set of joined groups, which are connected to each other after the removal of any faultLimit hospitals.
// isCredited has one element for each position.
func (graph *Graph) FindSeparable(isCredited []bool, faultLimit int) (position int, isFound bool) {
	groups := graph.listGroups(isCredited)
	hospitalCount := len(graph.hospitals)
	var joined []int
	isJoined := make([]bool, len(groups))
	joinedHospitals := map[int]bool{}
	// adjacentCounts holds, by group, the number of hospitals with a joined group that is adjacent to it.
	adjacentCounts := make([]int, len(groups))
	isCounted := make([]bool, len(groups)*hospitalCount)
	for range groups {
		next, nextPriority := -1, math.MinInt
		for index, priority := range adjacentCounts {
			// No path ends in a hospital's smaller group, so the first faultLimit+1 joined groups must be largest ones.
			if priority <= faultLimit && !groups[index].isLargest {
				priority -= hospitalCount
			}
			if !isJoined[index] && priority > nextPriority {
				next, nextPriority = index, priority
			}
		}
		switch {
		case adjacentCounts[next] > faultLimit:
			// One of its edges to the joined groups survives.
		case len(joinedHospitals) > faultLimit:
			if !groups.hasDisjointPaths(next, joined, faultLimit+1) {
				return groups[next].position, true
			}
		default:
			// All joined groups but one may be removed, so next must stay connected to each.
			for _, other := range joined {
				if !slices.Contains(groups[next].neighbors, other) &&
					!groups.hasDisjointPaths(next, groups[other].neighbors, faultLimit+1) {
					return groups[next].position, true
				}
			}
		}
		joined = append(joined, next)
		isJoined[next] = true
		joinedHospitals[groups[next].hospitalIndex] = true
		for _, neighbor := range groups[next].neighbors {
			if index := neighbor*hospitalCount + groups[next].hospitalIndex; !isCounted[index] {
				isCounted[index] = true
				adjacentCounts[neighbor]++
			}
		}
	}
	return 0, false
}

// group is a maximal set of one hospital's credited members that internal edges connect.
type group struct {
	hospitalIndex int
	// position is that of one of its members.
	position    int
	memberCount int
	// isLargest is set for one group of each hospital.
	isLargest bool
	// neighbors holds the indexes of the adjacent groups in ascending order.
	neighbors []int
}

type groupList []group

func (graph *Graph) listGroups(isCredited []bool) (groups groupList) {
	parents := make([]int, len(graph.members))
	for position := range parents {
		parents[position] = position
	}
	findRoot := func(position int) int {
		for parents[position] != position {
			parents[position] = parents[parents[position]]
			position = parents[position]
		}
		return position
	}
	graph.visitInternalEdges(func(first, second int) {
		if isCredited[first] && isCredited[second] {
			parents[findRoot(first)] = findRoot(second)
		}
	})
	groupIndexes := slices.Repeat([]int{-1}, len(graph.members))
	for hospitalIndex, hospital := range graph.hospitals {
		largest := len(groups)
		for _, position := range hospital.positions {
			if !isCredited[position] {
				continue
			}
			root := findRoot(int(position))
			if groupIndexes[root] < 0 {
				groupIndexes[root] = len(groups)
				groups = append(groups, group{hospitalIndex: hospitalIndex, position: int(position)})
			}
			index := groupIndexes[root]
			groupIndexes[position] = index
			groups[index].memberCount++
			if groups[index].memberCount > groups[largest].memberCount {
				largest = index
			}
		}
		if largest < len(groups) {
			groups[largest].isLargest = true
		}
	}
	graph.visitExternalEdges(func(first, second int) {
		if isCredited[first] && isCredited[second] {
			groups[groupIndexes[first]].addNeighbor(groupIndexes[second])
			groups[groupIndexes[second]].addNeighbor(groupIndexes[first])
		}
	})
	for index := range groups {
		slices.Sort(groups[index].neighbors)
		groups[index].neighbors = slices.Compact(groups[index].neighbors)
	}
	return groups
}

// addNeighbor skips consecutive duplicates, which most edges are.
func (group *group) addNeighbor(index int) {
	if count := len(group.neighbors); count == 0 || group.neighbors[count-1] != index {
		group.neighbors = append(group.neighbors, index)
	}
}

// hasDisjointPaths reports whether pathCount paths lead from source to targets, of which no two share a hospital apart
// from their start. They use only the largest group of each hospital, which makes that a problem of maximum flow.
func (groups groupList) hasDisjointPaths(source int, targets []int, pathCount int) bool {
	// predecessors is a bipartite matching. A group on no path precedes itself, or has none if it is a target.
	const none = -1
	predecessors := make([]int, len(groups))
	for index := range predecessors {
		predecessors[index] = index
	}
	for _, target := range targets {
		predecessors[target] = none
	}
	isVisited := make([]bool, len(groups))
	var findSuccessor func(from int) bool
	replacePredecessor := func(from, to int) bool {
		if !groups[to].isLargest || isVisited[to] {
			return false
		}
		isVisited[to] = true
		if predecessors[to] != none && !findSuccessor(predecessors[to]) {
			return false
		}
		predecessors[to] = from
		return true
	}
	findSuccessor = func(from int) bool {
		// The first search is a shortcut, and the last takes from off its path.
		neighbors := groups[from].neighbors
		return slices.ContainsFunc(neighbors, func(to int) bool {
			return predecessors[to] == none && replacePredecessor(from, to)
		}) || slices.ContainsFunc(neighbors, func(to int) bool {
			return replacePredecessor(from, to)
		}) || replacePredecessor(from, from)
	}
	for range pathCount {
		clear(isVisited)
		if !findSuccessor(source) {
			return false
		}
	}
	return true
}
