package failover

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// IsRepeatedUpload reports whether the gateway should take the upload also after the deadline. That holds for a
// punctual one, unless another gateway is still working on it, whose batch would share the hospital's link.
func (attempt *Attempt) IsRepeatedUpload() bool {
	return attempt.operation.isPunctual && !attempt.operation.isInProgress(attempt)
}

// isInProgress reports whether a gateway with heartbeats has accepted the request or has kept it for long. It ignores
// the attempt excluded.
func (operation *Operation) isInProgress(excluded *Attempt) bool {
	return slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open != excluded && !open.isRefused && (open.isAccepted || open.isStalled) &&
			(open.silentSince.IsZero() || open.mayBePaused())
	})
}

// mayBePaused reports whether an own gateway holds the update, and has only missed a heartbeat after the end of the
// phase. The repeated upload then waits for the silence timeout: if the gateway resumed, its batch and the standby's
// would share one link.
func (attempt *Attempt) mayBePaused() bool {
	return attempt.isOnlyLate && attempt.IsAtOwnGateway() && !attempt.receiptDeadline.IsZero() &&
		!attempt.silentSince.Before(attempt.operation.request.PhaseEnd)
}

// isRefusalProvisional reports whether refusal is a late for a punctual upload that was not sent as repeated. The
// gateway takes it after all if the one that is working on it fails.
func (attempt *Attempt) isRefusalProvisional(refusal protocol.Refusal) bool {
	return refusal.Code == protocol.RefusalLate && attempt.operation.isPunctual && !attempt.isStartedAsRepeated
}

// discardProvisionalRefusals lets the selection return to their gateways once the upload counts as repeated.
func (operation *Operation) discardProvisionalRefusals() {
	if !operation.hasProvisionalRefusal || operation.isInProgress(nil) {
		return
	}
	operation.hasProvisionalRefusal = false
	for gateway, listed := range operation.candidates {
		if operation.hasRefused[gateway.Key] && listed.hasFailed() {
			listed.state = candidateUnknown
		}
	}
	operation.discardRefusals()
}

// withdrawSilentUploads precedes a new attempt. It ends the incomplete uploads to other hospitals' gateways that are
// silent or not ready. They may still receive, and the bounds allow for only one copy on the hospital's link.
func (operation *Operation) withdrawSilentUploads(output *Output) {
	if operation.request.DeliveryTime == 0 {
		return
	}
	for _, open := range slices.Clone(operation.attempts) {
		if !open.IsAtOwnGateway() && !open.isCommitted && open.isAbandoned && !open.silentSince.IsZero() {
			operation.getCandidate(open.Gateway).state = candidateAttemptFailed
			operation.removeAttempt(open)
			output.Withdrawn = append(output.Withdrawn, open)
		}
	}
}
