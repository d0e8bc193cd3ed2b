package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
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
	return slices.ContainsFunc(aggregator.State.Batches, func(batch *round.Batch) bool {
		return hasAcknowledged(batch, aggregator.Self) && !aggregator.Custodian.IsHeld(batch.Digest)
	})
}

func hasAcknowledged(batch *round.Batch, validator int) bool {
	return slices.ContainsFunc(batch.Certificate.Acknowledgements, func(acknowledgement protocol.Acknowledgement) bool {
		return int(acknowledgement.Attestation.Signer) == validator
	})
}
