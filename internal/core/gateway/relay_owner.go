package gateway

import (
	"slices"
	"time"
)

// GetDeliveryTimeout implements relay.Owner. H has three B: for the batches in transit, for one that takes the other
// punctual updates, and for a repetition. If no such update is left, the batches in transit get the second B too.
func (deliverer *deliverer) GetDeliveryTimeout() time.Duration {
	hospital := &deliverer.Round.Membership.Hospitals[deliverer.Hospital]
	timeout := deliverer.getBoundStart().Add(deliverer.bounds.GetDeliveryLimit(hospital)).Sub(deliverer.Host.Now())
	if !deliverer.isDue() || deliverer.hasUndeliveredUpdate() {
		timeout -= deliverer.bounds.GetBatchTime(hospital)
	}
	return timeout
}

// getBoundStart returns the time from which H counts. After a restart, that may precede the own deadline.
func (environment *environment) getBoundStart() time.Time {
	if environment.isDue() {
		return environment.getGraceStart()
	}
	_, deadline := environment.Timer.GetWindow()
	return deadline
}

// hasUndeliveredUpdate reports whether a complete update is in no batch that has begun its delivery.
func (deliverer *deliverer) hasUndeliveredUpdate() bool {
	return slices.ContainsFunc(deliverer.submissions.admitted, func(submission *Submission) bool {
		return submission.state == submissionReady || submission.state == submissionSuspended ||
			submission.state == submissionSealed && !submission.bundle.isDelivered()
	})
}

// NeedsWholeLink reports whether the bound of the gateway's batches has no time left for the fragments that its
// validator relays.
func (gateway *Gateway) NeedsWholeLink() bool {
	deliverer := gateway.deliverer
	batchTime := gateway.bounds.GetBatchTime(&gateway.Round.Membership.Hospitals[gateway.Hospital])
	return gateway.isDue() && deliverer.IsCertificatePending() && deliverer.GetDeliveryTimeout() < batchTime
}
