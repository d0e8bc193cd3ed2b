package round

import (
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// addMaskLayers completes a roster that has its members and their weights.
func (roster *Roster) addMaskLayers(context *Context) {
	roster.MaskLayerCount = context.Scheme.MaskLayerCount
	if !roster.HasTwoLayers() {
		return
	}
	hospitalWeights := make([]uint64, len(roster.hospitalCounts))
	for position, checkIn := range roster.CheckIns {
		roster.LayerKeys = append(roster.LayerKeys, checkIn.GetLayerKeys(context.Scheme)...)
		hospitalWeights[roster.Members[position].Hospital] += roster.GetMemberWeight(position).SampleCount
	}
	// At this scale the workstations of one hospital fit one batch, so a gateway has to split only those that mix
	// hospitals. The scale falls only if a hospital has more than about a ninth of the roster's weight.
	for hospital, sampleCount := range hospitalWeights {
		if memberCount := min(roster.hospitalCounts[hospital], membership.MaxBatchSize); memberCount > 0 {
			weight := model.Weight{SampleCount: sampleCount, TotalSampleCount: roster.TotalWeight}
			roster.ScaleLimit = roster.getBudgetEncoding().ComputeScaleLimit(weight, memberCount,
				roster.parameterCount, layerproof.MaxBatchBudget)
		}
	}
}

// getBudgetEncoding returns the fields of the round's encoding that determine budgets.
func (roster *Roster) getBudgetEncoding() model.Encoding {
	return model.Encoding{MemberCount: len(roster.Members), ScaleLimit: roster.ScaleLimit}
}

// NewLayerBatch returns the inputs of the evidence of a batch whose members are on roster, which has two mask layers.
func (context *Context) NewLayerBatch(roster *Roster, commitment *protocol.BatchCommitment) layerproof.Batch {
	batch := layerproof.Batch{Challenge: commitment.ComputeChallenge(context.Domain)}
	for _, member := range commitment.Members {
		position, _ := roster.FindPosition(member.Workstation)
		budget := roster.GetMemberBudget(position)
		batch.Members = append(batch.Members, roster.NewLayerMember(roster.Graph, position, context.Layout, budget))
	}
	return batch
}

// GetEvidenceTime returns what a timeout for a countersignature adds for its evidence.
func (context *Context) GetEvidenceTime() time.Duration {
	return context.Study.Settings.GetEvidenceTime(context.Layout.ParameterCount)
}
