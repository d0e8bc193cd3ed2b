package round

import (
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// legacyMaxBatchBudget is layerproof.MaxBatchBudget in protocols 3 and 4.
const legacyMaxBatchBudget = 7_908_855

// assignBudgets completes a roster that has its members, their weights and its mask layers.
func (roster *Roster) assignBudgets(context *Context) {
	study := context.Study
	encoding := study.Settings.GetEncoding(nil, len(roster.Members))
	newBudgets := study.Manifest.NewBudgets
	maxBatchBudget := uint64(layerproof.MaxBatchBudget)
	batchSize := membership.MaxBatchSize
	if context.Snapshot.IsBeforeProtocol5() {
		newBudgets = study.Manifest.NewLegacyBudgets
		maxBatchBudget = legacyMaxBatchBudget
		batchSize = len(roster.Members)
	}
	roster.budgets = newBudgets(encoding)
	if !roster.HasTwoLayers() {
		return
	}
	// At this scale the workstations of one hospital fit one batch, so a gateway has to split only those that mix
	// hospitals.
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
		if roster.ScaleLimit == 0 || limit < roster.ScaleLimit {
			roster.ScaleLimit = limit
		}
	}
	encoding.ScaleLimit = roster.ScaleLimit
	roster.budgets = newBudgets(encoding)
}

func (roster *Roster) listWeightsByHospital() [][]uint64 {
	weights := make([][]uint64, len(roster.hospitalCounts))
	for position, member := range roster.Members {
		weights[member.Hospital] = append(weights[member.Hospital], roster.GetMemberWeight(position).SampleCount)
	}
	return weights
}
