package gateway

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

func countShardBytes(context *round.Context, shardCount int) int {
	return shardCount * field.ElementSize * context.Layout.GetShardLength()
}

// computeSendTime returns the time in which the own uplink carries a shard for each other validator.
func computeSendTime(context *round.Context, sendRate host.Rate) time.Duration {
	return sendRate.ComputeTime(countShardBytes(context, len(context.Committee.Keys)-1))
}

// computeBatchTime returns the shortest interval between batches that the own uplink sustains, and the downlinks of a
// quorum, which carry a shard from each other hospital.
func computeBatchTime(context *round.Context, sendRate host.Rate, peers Peers) time.Duration {
	receiveRate := peers.GetQuorumReceiveRate(context.Committee)
	receiveTime := receiveRate.ComputeTime(countShardBytes(context, len(context.Membership.Hospitals)-1))
	return max(computeSendTime(context, sendRate), receiveTime)
}

// ComputeCutoffLead returns how long before the upload deadline an update should be complete. That leaves the time for
// its batch before the deadline, and for an earlier batch as well before the end of the grace period.
func ComputeCutoffLead(context *round.Context, sendRate host.Rate, peers Peers) time.Duration {
	batchTime := computeBatchTime(context, sendRate, peers)
	return max(batchTime, 2*batchTime-time.Duration(context.Study.Settings.GracePeriod))
}

// AddOpeningTimes gives response, an opening, the times from which a workstation derives its trainer's deadline.
func AddOpeningTimes(response *protocol.Response, context *round.Context, local host.Host, peers Peers) {
	if period := time.Duration(context.Study.Settings.RoundPeriod).Milliseconds(); period > 0 {
		response.Remaining = time.Duration(period-local.Now().UnixMilli()%period) * time.Millisecond
	}
	// The proven rate may be far below the link's, so its lead takes at most half of the time that the round has left.
	rates := local.GetLinkRates()
	maxLead := max(response.Remaining, time.Duration(context.Study.Settings.SubmitTimeout)) / 2
	provenLead := min(maxLead, ComputeCutoffLead(context, rates.GetProvenSendRate(), peers))
	response.CutoffLead = max(provenLead, ComputeCutoffLead(context, rates.Send, peers))
}

func (environment *environment) computeCutoff() time.Time {
	_, deadline := environment.Timer.GetWindow()
	return deadline.Add(-ComputeCutoffLead(environment.Round, environment.Host.GetLinkRates().Send, environment.Peers))
}
