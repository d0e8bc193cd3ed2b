package migration

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func (round *Round) checkAbortRule(sealed *roster, survivors map[uint32]bool, action string) error {
	if err := round.checkSurvivorCounts(sealed, survivors, action); err != nil {
		return err
	}
	expected := getMinNeighborHospitals(round.members)
	hospitalCounts := sealed.countNeighborHospitals(survivors)
	for _, id := range sealed.workstations {
		if survivors[id] && hospitalCounts[id] < expected {
			return fmt.Errorf("%s has neighbors that %s in %d other hospitals, expected at least %d",
				round.members.Workstations[id].Name, action, hospitalCounts[id], expected)
		}
	}
	return nil
}

func (round *Round) checkSurvivorCounts(sealed *roster, survivors map[uint32]bool, action string) error {
	expected := round.computeMinSurvivorCount()
	if round.isVersion1() {
		if len(survivors) < expected {
			return fmt.Errorf("%d workstations %s, expected at least %d", len(survivors), action, expected)
		}
		return nil
	}
	const format = "%d workstations %s outside the %d hospitals with the most, expected at least %d"
	count := round.countOutsideLargestHospitals(sealed, func(id uint32) bool { return survivors[id] })
	if count < expected {
		return fmt.Errorf(format, count, action, round.getFaultLimit(), expected)
	}
	var maxWeight uint64
	for id := range survivors {
		maxWeight = max(maxWeight, sealed.weights[id])
	}
	count = round.countOutsideLargestHospitals(sealed, func(id uint32) bool {
		return survivors[id] && maxCoverRatio*sealed.weights[id] >= maxWeight
	})
	expected = max(2, (expected+1)/2)
	if count < expected {
		action = fmt.Sprintf("with at least 1/%d of the largest weight (%d) %s", maxCoverRatio, maxWeight, action)
		return fmt.Errorf(format, count, action, round.getFaultLimit(), expected)
	}
	return nil
}

func (round *Round) getFaultLimit() int { return identity.GetFaultLimit(len(round.members.Hospitals)) }

func (round *Round) countOutsideLargestHospitals(sealed *roster, isSelected func(id uint32) bool) int {
	counts := make([]int, len(round.members.Hospitals))
	for hospital, group := range sealed.groups {
		for _, id := range group {
			if isSelected(id) {
				counts[hospital]++
			}
		}
	}
	return membership.SumWithoutLargest(counts, round.getFaultLimit())
}

func (round *Round) computeMinSurvivorCount() int {
	members := round.members
	eligibleCounts := make([]int, len(members.Hospitals))
	for id, workstation := range members.Workstations {
		hospital := round.findHospital(uint32(id))
		if !workstation.IsRevoked && !members.IsPaused && !members.Hospitals[hospital].IsSuspended {
			eligibleCounts[hospital]++
		}
	}
	enrolledCount := membership.SumWithoutLargest(eligibleCounts, round.getFaultLimit())
	count := int(math.Ceil(members.Settings.MinSurvivorFraction * float64(enrolledCount)))
	if round.isVersion1() {
		return max(1, count)
	}
	return max(2, min(count, membership.SumWithoutLargest(eligibleCounts, 2*round.getFaultLimit())))
}

// getPairDegree returns the number of neighbors of a member in another hospital that is large enough.
func (sealed *roster) getPairDegree() int {
	return (targetDegree + len(sealed.groups) - 2) / (len(sealed.groups) - 1)
}

// computeDegreeBound returns an upper bound on the number of neighbors of each member of hospital.
func (sealed *roster) computeDegreeBound(hospital int) (bound int) {
	ownCount := len(sealed.groups[hospital])
	for other, group := range sealed.groups {
		if other != hospital {
			edgeCount := max(ownCount, len(group)) * min(sealed.getPairDegree(), ownCount, len(group))
			bound += (edgeCount + ownCount - 1) / ownCount
		}
	}
	return bound
}

// countNeighborHospitals returns, for each survivor, the number of hospitals in which it has a surviving neighbor.
func (sealed *roster) countNeighborHospitals(survivors map[uint32]bool) map[uint32]int {
	groups := sealed.groups
	hospitals := slices.Sorted(maps.Keys(groups))
	hospitalCounts := map[uint32]int{}
	seed := sealed.Domain.Hash("neighbor-graph", sealed.digest)
	for position, higher := range hospitals {
		for _, lower := range hospitals[:position] {
			binary.BigEndian.PutUint16(seed[0:], uint16(lower))
			binary.BigEndian.PutUint16(seed[2:], uint16(higher))
			for id := range collectConnected(seed, sealed.getPairDegree(), groups[lower], groups[higher], survivors) {
				hospitalCounts[id]++
			}
		}
	}
	return hospitalCounts
}

// collectConnected returns the survivors of two hospitals that have a surviving neighbor in the other one.
func collectConnected(
	seed wire.Digest, pairDegree int, larger, smaller []uint32, survivors map[uint32]bool,
) map[uint32]bool {
	generator := rand.NewChaCha8(seed)
	if len(larger) < len(smaller) {
		larger, smaller = smaller, larger
	}
	larger = shuffleWorkstations(generator, larger)
	smaller = shuffleWorkstations(generator, smaller)
	connected := map[uint32]bool{}
	for index, id := range larger {
		for offset := range min(pairDegree, len(smaller)) {
			neighbor := smaller[(index*len(smaller)/len(larger)+offset)%len(smaller)]
			if survivors[id] && survivors[neighbor] {
				connected[id] = true
				connected[neighbor] = true
			}
		}
	}
	return connected
}

func shuffleWorkstations(generator *rand.ChaCha8, workstations []uint32) []uint32 {
	shuffled := slices.Clone(workstations)
	for index := 1; index < len(shuffled); index++ {
		other, _ := bits.Mul64(generator.Uint64(), uint64(index+1))
		shuffled[index], shuffled[other] = shuffled[other], shuffled[index]
	}
	return shuffled
}
