package round

import (
	"math"
	"sort"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// GetMemberWeight returns the weight of the member at position, and the roster's total.
func (roster *Roster) GetMemberWeight(position int) model.Weight {
	return roster.GetWeight(position, roster.CheckIns[position].SampleCount)
}

// GetMemberBudget returns the largest L2 norm of the encoded update of the member at position.
func (roster *Roster) GetMemberBudget(position int) uint64 {
	return roster.budgets.ComputeBudget(roster.GetMemberWeight(position))
}

// sumBudgets returns the budget of the members whose position isSelected marks.
func (roster *Roster) sumBudgets(isSelected []bool) (sum uint64) {
	for position := range roster.Members {
		if isSelected[position] {
			sum += roster.GetMemberBudget(position)
		}
	}
	return sum
}

// sumWeights returns the weight of the members whose position isSelected marks.
func (roster *Roster) sumWeights(isSelected []bool) model.Weight {
	sum := model.Weight{TotalSampleCount: roster.TotalWeight}
	for position := range roster.Members {
		if isSelected[position] {
			weight := roster.GetMemberWeight(position)
			sum.SampleCount += weight.SampleCount
			sum.NoiseVariance += weight.NoiseVariance
		}
	}
	return sum
}

// assignWeights sets all fields of the weights.
func (roster *Roster) assignWeights(context *Context) {
	if !roster.restoreFrozenWeights(context) {
		roster.capWeights(context)
	}
	for position := range roster.Members {
		roster.TotalWeight += roster.GetMemberWeight(position).SampleCount
	}
}

// capWeights takes as the cap's reference the largest sample count that the minimum of survivors reaches outside any f
// hospitals. That many honest members reach it, so inflated claims cannot raise it.
func (roster *Roster) capWeights(context *Context) {
	minSurvivorCount := context.Directory.ComputeMinSurvivorCount()
	weightCapRatio := context.Study.Settings.GetWeightCapRatio()
	reference := sort.Search(membership.MaxSampleCount, func(sampleCount int) bool {
		return roster.countOutsideLargestHospitals(func(position int) bool {
			return int(roster.CheckIns[position].SampleCount) > sampleCount
		}) < minSurvivorCount
	})
	roster.WeightCap = uint32(min(uint64(weightCapRatio)*uint64(reference), math.MaxUint32))
	settings := &context.Study.Settings
	switch {
	case context.Study.Manifest.IsSummed(),
		settings.IsDifferential() && settings.PrivacyUnit == differential.Workstation:
		roster.WeightCap = 1
	case !settings.IsDifferential() && !context.Snapshot.IsProtocol3():
		roster.raiseWeights(minSurvivorCount, weightCapRatio)
	}
}
