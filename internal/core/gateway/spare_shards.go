package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
)

// mayHoldSpareShards reports whether the shards that a certificate does not need wait for the batch's finalization. On
// a slow link they otherwise overload it just when the quorum's last bytes, the certificates and the votes cross it
// (journal/sealing-rule.md). After the cutoff there is no time to find out whether the quorum answers.
func (deliverer *deliverer) mayHoldSpareShards() bool {
	return deliverer.Phase == protocol.PhaseSubmit &&
		computeSendTime(deliverer.Round, deliverer.Host.GetLinkRates().Send) > transfer.StallTimeout &&
		deliverer.Host.Now().Before(deliverer.computeCutoff())
}

// updateSpareShards sends the spare shards of sealed once its certificate is overdue, or it is a head that no waiting
// update will supersede.
func (deliverer *deliverer) updateSpareShards(sealed *bundle) {
	isNeeded := sealed.delivery.disperser.IsIdle() && len(sealed.delivery.payloads) == 0
	if sealed.state == bundleFinalized {
		isNeeded = !slices.ContainsFunc(deliverer.submissions.admitted, func(submission *Submission) bool {
			return submission.hospital == sealed.hospital
		})
	}
	if !isNeeded && deliverer.mayHoldSpareShards() {
		return
	}
	// A validator acknowledges a child only with the shard of its parent.
	var chain []*bundle
	for ancestor := sealed; ancestor != nil; ancestor = ancestor.parent {
		chain = append(chain, ancestor)
	}
	for _, ancestor := range slices.Backward(chain) {
		ancestor.delivery.disperser.ReleaseSpareParts()
	}
}
