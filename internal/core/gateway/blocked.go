package gateway

import (
	"slices"
	"time"
)

// updateBlockage refuses the submissions of sealed if, for responseTimeout, a quorum is connected but too few of it may
// still acknowledge. The delivery goes on, so it is credited after all if the absent validators return first.
func (deliverer *deliverer) updateBlockage(sealed *bundle) {
	outgoing := sealed.delivery
	committee := deliverer.Round.Committee
	now := deliverer.Host.Now()
	isParentBlocked := sealed.parent != nil && sealed.parent.state == bundleBlocked
	isCertifiable := deliverer.countPossibleSigners(outgoing) >= committee.GetQuorum() && !isParentBlocked
	switch {
	case isCertifiable || !deliverer.Peers.IsHeardByQuorum(committee):
		sealed.clearBlockage()
	case outgoing.belowQuorumAt.IsZero():
		outgoing.belowQuorumAt = now
	case sealed.state != bundleBlocked &&
		now.Sub(outgoing.belowQuorumAt) > deliverer.TimeoutFactor.Scale(responseTimeout):
		sealed.setState(bundleBlocked)
		response := deliverer.refuseAsBlocked()
		isTemporary := func(target recipient) bool { return target.isRefusalTemporary }
		if index := slices.IndexFunc(outgoing.recipients, isTemporary); index >= 0 {
			response.Refusal.Reason += ": " + outgoing.recipients[index].refusal
		}
		deliverer.submissions.dropSubmissions(sealed, response)
	}
}

func (sealed *bundle) clearBlockage() {
	sealed.delivery.belowQuorumAt = time.Time{}
	if sealed.state == bundleBlocked {
		sealed.setState(bundleDelivering)
	}
}

// countPossibleSigners returns how many validators have acknowledged outgoing or are still expected to.
func (deliverer *deliverer) countPossibleSigners(outgoing *delivery) int {
	count := 0
	for index, target := range outgoing.recipients {
		isPossible := !target.isForged
		if target.acknowledgement == nil {
			isPossible = target.refusal == "" && outgoing.disperser.MayAcknowledge(index)
		}
		if isPossible {
			count++
		}
	}
	return count
}

// IsRejected reports whether too few validators accept a delivery of the own hospital, whose submissions then need
// another gateway.
func (gateway *Gateway) IsRejected() bool {
	return slices.ContainsFunc(gateway.bundles.live, func(sealed *bundle) bool {
		return !gateway.isRemote(sealed.hospital) && sealed.isDelivered() && !sealed.delivery.belowQuorumAt.IsZero() &&
			gateway.hasPendingSubmission(sealed)
	})
}
