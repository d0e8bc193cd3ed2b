package model

import (
	"math"
	"math/rand/v2"
)

// A tally computes the weighted mean of one fraction from each workstation, such that no workstation counts for more
// than its weight, although nobody sees or verifies a single update (journal/federated-evaluation.md).
//
// A workstation has a number of votes that is proportional to its weight. It divides them between two counters in the
// ratio of its fraction. A counter is an array of slots, and each vote adds 1 to a uniformly random slot, so an
// aggregate shows only the two totals. Additional votes make those totals too large. To cancel honest votes instead, a
// workstation must guess their slots under the masks, and a wrong guess leaves a negative slot.
const (
	// rosterVoteCount is the expected number of votes of a whole roster in one tally.
	rosterVoteCount = 1 << 14
	// slotCount leaves at least e⁻² of a counter's slots empty, so canceling 1% of the votes succeeds with a
	// probability below 10⁻⁹.
	slotCount   = rosterVoteCount / 2
	tallyLength = 2 * slotCount
	// The votes of a whole roster leave a slot below maxSlotVoteCount, except with a probability below 10⁻²⁰.
	maxSlotVoteCount = 64
)

// Tally holds the totals of the two counters of an aggregate.
type Tally struct {
	For, Against int32
}

// getVoteCount returns the expected number of votes of weight.
func (weight Weight) getVoteCount() float64 {
	return float64(rosterVoteCount*float64(weight.SampleCount)) / float64(weight.TotalSampleCount)
}

// roundRandomly rounds a non-negative value up with a probability equal to its fractional part.
func roundRandomly(value float64, random *rand.Rand) int {
	return int(float64(value) + float64(random.Float64()))
}

// castVotes overwrites the tallyLength slots with voteCount votes, of which fraction go to the first counter.
func castVotes(slots []int32, voteCount int, fraction float64, random *rand.Rand) {
	clear(slots)
	forCount := roundRandomly(fraction*float64(voteCount), random)
	for index := range voteCount {
		if index < forCount {
			slots[random.IntN(slotCount)]++
		} else {
			slots[slotCount+random.IntN(slotCount)]++
		}
	}
}

// sumVotes returns the tally of tallyLength slots, and false if a slot has a value that honest votes cannot give.
func sumVotes(slots []int32) (tally Tally, isValid bool) {
	for index, count := range slots {
		switch {
		case count < 0 || count > rosterVoteCount:
			return Tally{}, false
		case index < slotCount:
			tally.For += count
		default:
			tally.Against += count
		}
	}
	return tally, true
}

// getVoteDeviation returns a bound on the standard deviation that one rounding by each of memberCount workstations
// adds to a count of votes.
func getVoteDeviation(memberCount int) float64 {
	return math.Sqrt(min(float64(memberCount)/4, rosterVoteCount))
}

// isWithin reports whether the workstations of weight credited can have cast the tally's votes, each voteFactor times
// its usual number. Honest ones exceed the allowance of about six standard deviations with a probability below 10⁻⁷.
func (tally Tally) isWithin(credited Weight, memberCount int, voteFactor float64) bool {
	maxCount := credited.getVoteCount() + float64(6*getVoteDeviation(memberCount))
	return float64(tally.For)+float64(tally.Against) <= voteFactor*maxCount
}

// invalidateTally overwrites the tallyLength slots so that sumVotes refuses the aggregate. A random number of votes, up
// to 16 times those of an average member, hides the weight that is missing from its totals.
func invalidateTally(slots []int32, memberCount int, random *rand.Rand) {
	castVotes(slots, random.IntN(1+getMaxInvalidVoteCount(memberCount)), random.Float64(), random)
	slots[random.IntN(tallyLength)] = -maxSlotVoteCount
}

func getMaxInvalidVoteCount(memberCount int) int { return 16 * rosterVoteCount / max(8, memberCount) }

// getInvalidTallyNorm returns a bound on the L2 norm of the slots that invalidateTally writes.
func getInvalidTallyNorm(memberCount int) uint64 {
	return uint64(getMaxInvalidVoteCount(memberCount)/64 + 2*maxSlotVoteCount)
}
