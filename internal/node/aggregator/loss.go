package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/round"
)

// HasEvidenceOfLoss reports that acknowledged data of the round is gone: this validator lacks a shard that it
// acknowledged, or the recovery messages of a quorum do not open all secrets. No delay of a message causes either.
//
// Any quorum includes k validators that acknowledged a given batch or check-in. So if a connected quorum cannot
// rebuild it, one of its members has this evidence.
func (aggregator *Aggregator) HasEvidenceOfLoss() bool {
	if !aggregator.isRecovering && aggregator.attemptedMessageCount >= aggregator.State.Committee.GetQuorum() {
		return true
	}
	return slices.ContainsFunc(aggregator.State.Heads, func(batch *round.Batch) bool {
		return batch.IsSignedBy(aggregator.Self) && !aggregator.Custodian.IsHeld(batch.Digest)
	})
}
