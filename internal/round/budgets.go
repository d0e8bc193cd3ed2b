package round

import (
	"math"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/mask"
)

// assignBudgets completes a roster that has its members, their weights and its mask layers.
func (roster *Roster) assignBudgets(context *Context) {
	study := context.Study
	encoding := context.getOpenEncoding(len(roster.Members))
	newBudgets := study.Manifest.NewBudgets
	maxBatchBudget := uint64(layerproof.MaxBatchBudget)
	batchSize := membership.MaxBatchSize
	maxSplitCount := study.Settings.GetMaxSplitCount()
	if context.Snapshot.IsBeforeProtocol5() {
		newBudgets = study.Manifest.NewLegacyBudgets
		maxBatchBudget = legacyMaxBatchBudget
		batchSize = len(roster.Members)
		maxSplitCount = 0
	}
	roster.budgets = newBudgets(encoding)
	if !roster.HasTwoLayers() {
		return
	}
	// At wholeLimit each hospital fits one batch, and at splitLimit it needs at most maxSplitCount further ones.
	wholeLimit := uint64(math.MaxUint64)
	splitLimit := study.GetTwoLayerEncoding(len(roster.Members), slices.Max(roster.hospitalCounts)).ScaleLimit
	for _, weights := range roster.listWeightsByHospital() {
		if len(weights) == 0 {
			continue
		}
		slices.Sort(weights)
		heaviest := model.Weight{TotalSampleCount: roster.TotalWeight}
		for _, weight := range weights[max(0, len(weights)-batchSize):] {
			heaviest.SampleCount += weight
		}
		limit := roster.budgets.ComputeScaleLimit(heaviest, min(len(weights), membership.MaxBatchSize), maxBatchBudget)
		wholeLimit = min(wholeLimit, limit)
		if len(weights) <= membership.MaxBatchSize {
			// Each batch but the last can leave the budget of the heaviest member unused.
			heaviest.SampleCount += uint64(maxSplitCount) * weights[len(weights)-1]
			limit = max(limit, roster.budgets.ComputeScaleLimit(heaviest, len(weights)+maxSplitCount,
				uint64(1+maxSplitCount)*maxBatchBudget))
		}
		splitLimit = min(splitLimit, limit)
	}
	roster.ScaleLimit = max(wholeLimit, splitLimit)
	encoding.ScaleLimit = roster.ScaleLimit
	roster.budgets = newBudgets(encoding)
	for hospital, memberCount := range roster.hospitalCounts {
		roster.includeSplitsOf(identity.HospitalIndex(hospital), memberCount)
	}
}

// includeSplitsOf raises splitCount to that of hospital. If memberCount needs several batches anyway, any of them fits.
func (roster *Roster) includeSplitsOf(hospital identity.HospitalIndex, memberCount int) {
	if roster.HasTwoLayers() && memberCount <= membership.MaxBatchSize {
		batchCount := roster.CountBatches(func(member *mask.Member) bool { return member.Hospital == hospital })
		roster.splitCount = max(roster.splitCount, batchCount-1)
	}
}

// GetSplitCount returns the most batches beyond the first that the budgets of one hospital need. roster may be nil.
// That of a HospitalView covers only its own hospital.
func (roster *Roster) GetSplitCount() int {
	if roster == nil {
		return 0
	}
	return roster.splitCount
}

// CountBatches bounds the number of batches that the budgets of the included members need with two mask layers, in any
// order of arrival, if each batch but the last is too full for some further member. It is at least 1.
func (roster *Roster) CountBatches(isIncluded func(*mask.Member) bool) int {
	var memberCount, totalBudget, maxBudget uint64
	for position := range roster.Members {
		if roster.CheckIns[position] != nil && isIncluded(&roster.Members[position]) {
			budget := roster.GetMemberBudget(position)
			memberCount++
			totalBudget += budget
			maxBudget = max(maxBudget, budget)
		}
	}
	if totalBudget <= layerproof.MaxBatchBudget {
		return 1
	}
	minFullBudget := layerproof.MaxBatchBudget - maxBudget + 1
	return int(min(memberCount, 2+(totalBudget-layerproof.MaxBatchBudget-1)/minFullBudget))
}

func (roster *Roster) listWeightsByHospital() [][]uint64 {
	weights := make([][]uint64, len(roster.hospitalCounts))
	for position, member := range roster.Members {
		weights[member.Hospital] = append(weights[member.Hospital], roster.GetMemberWeight(position).SampleCount)
	}
	return weights
}
