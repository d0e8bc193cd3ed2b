package gateway

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// computeBatchTime returns the shortest interval between batches that the links sustain: the own uplink carries a shard
// for each other validator, and the downlinks of a quorum carry one from each other hospital.
func computeBatchTime(context *round.Context, sendRate host.Rate, peers Peers) time.Duration {
	shardBytes := field.ElementSize * context.Layout.GetShardLength()
	sendTime := sendRate.ComputeTime((len(context.Committee.Keys) - 1) * shardBytes)
	receiveRate := peers.GetQuorumReceiveRate(context.Committee)
	return max(sendTime, receiveRate.ComputeTime((len(context.Membership.Hospitals)-1)*shardBytes))
}

// ComputeCutoffLead returns how long before the upload deadline an update should be complete. That leaves the time for
// its batch before the deadline, and for an earlier batch as well before the end of the grace period.
func ComputeCutoffLead(context *round.Context, sendRate host.Rate, peers Peers) time.Duration {
	batchTime := computeBatchTime(context, sendRate, peers)
	return max(batchTime, 2*batchTime-time.Duration(context.Membership.Settings.GracePeriod))
}
