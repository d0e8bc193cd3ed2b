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

// updateSpareShards sends the spare shards of sealed once its certificate is overdue, or no update will supersede
// it: no workstation is left, or it is a head and none is waiting. The close needs the head at k+f validators, so their
// downlinks should not idle until the certificate.
func (deliverer *deliverer) updateSpareShards(sealed *bundle) {
	isNeeded := sealed.delivery.disperser.IsIdle() && len(sealed.delivery.payloads) == 0
	if sealed.state == bundleFinalized {
		isNeeded = !slices.ContainsFunc(deliverer.submissions.admitted, func(submission *Submission) bool {
			return submission.hospital == sealed.hospital
		})
	}
	isNeeded = isNeeded || deliverer.isLastBatch(sealed)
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

// isLastBatch reports whether sealed and its ancestors hold all missing workstations of its chain.
func (deliverer *deliverer) isLastBatch(sealed *bundle) bool {
	missingCount := deliverer.countMissing(sealed.hospital)
	for ancestor := sealed; ancestor != nil && ancestor.state != bundleFinalized; ancestor = ancestor.parent {
		missingCount -= len(ancestor.submissions)
	}
	return missingCount <= 0
}
