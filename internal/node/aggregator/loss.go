package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/round"
)

// HasEvidenceOfLoss reports that acknowledged data of the round is gone: this validator lacks a shard that it
// acknowledged, the recovery messages of a quorum do not open all secrets, or the round may have closed before. No
// delay of a message causes any of these.
//
// Any quorum includes k validators that acknowledged a given batch or check-in. So if a connected quorum cannot
// rebuild it, one of its members has this evidence.
func (aggregator *Aggregator) HasEvidenceOfLoss() bool {
	if _, isDisputed := aggregator.CheckClosure(); isDisputed {
		return true
	}
	if !aggregator.isRecovering && aggregator.attemptedMessageCount >= aggregator.State.Committee.GetQuorum() {
		return true
	}
	return slices.ContainsFunc(aggregator.State.Heads, func(batch *round.Batch) bool {
		return batch.IsSignedBy(aggregator.Self) && !aggregator.Custodian.IsHeld(batch.Digest)
	})
}
