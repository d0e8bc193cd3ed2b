package round

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// addMaskLayers completes a roster that has its members.
func (roster *Roster) addMaskLayers(context *Context) {
	roster.MaskLayerCount = context.Scheme.MaskLayerCount
	if !roster.HasTwoLayers() {
		return
	}
	for _, checkIn := range roster.CheckIns {
		roster.LayerKeys = append(roster.LayerKeys, checkIn.GetLayerKeys(context.Scheme)...)
	}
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
