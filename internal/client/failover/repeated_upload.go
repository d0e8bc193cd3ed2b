package failover

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// IsRepeatedUpload reports whether the attempt is at an own gateway, and one of those has failed or is silent after
// the last byte of the update. A standby accepts such an upload after the deadline.
func (attempt *Attempt) IsRepeatedUpload() bool {
	return attempt.IsAtOwnGateway() && attempt.operation.isUploadLost(attempt)
}

// isUploadLost reports whether an own gateway has failed or is silent with the update. It ignores the attempt excluded.
func (operation *Operation) isUploadLost(excluded *Attempt) bool {
	for gateway, listed := range operation.candidates {
		if listed.hasLostUpload && !operation.hasRefused[gateway.Key] {
			return true
		}
	}
	return slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open != excluded && open.isHeldByOwnGateway() && !open.silentSince.IsZero() && !open.mayBePaused()
	})
}

func (attempt *Attempt) isHeldByOwnGateway() bool {
	return attempt.IsAtOwnGateway() && !attempt.promisedAt.IsZero()
}

// mayBePaused reports whether an own gateway holds the update, and has only missed a heartbeat after the end of the
// phase. The repeated upload then waits for the silence timeout: if the gateway resumed, its batch and the standby's
// would share one link, which may carry only one within the grace period.
func (attempt *Attempt) mayBePaused() bool {
	return attempt.isOnlyLate && attempt.isHeldByOwnGateway() &&
		!attempt.silentSince.Before(attempt.operation.request.PhaseEnd)
}

// isRefusalProvisional reports whether refusal is a light gateway's late for an upload that was not repeated, although
// the other own gateway has received the update. If that one fails, a standby accepts the update after all.
func (attempt *Attempt) isRefusalProvisional(refusal protocol.Refusal) bool {
	operation := attempt.operation
	if refusal.Code != protocol.RefusalLate || !attempt.IsAtOwnGateway() || attempt.isStartedAsRepeated ||
		operation.machine.config.GetTopology().isValidator(attempt.Gateway) {
		return false
	}
	return operation.isUploadLost(attempt) || slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open != attempt && open.isHeldByOwnGateway()
	})
}

// discardProvisionalRefusals lets the selection return to their gateways once the upload counts as repeated.
func (operation *Operation) discardProvisionalRefusals() {
	for _, gateway := range operation.machine.config.GetTopology().LocalGateways {
		listed := operation.candidates[gateway]
		if listed != nil && listed.mayAcceptRepetition && listed.hasFailed() && operation.isUploadLost(nil) {
			*listed = candidate{gateway: gateway, isLocal: true, hasWithdrawnAttempt: listed.hasWithdrawnAttempt}
			delete(operation.hasRefused, gateway.Key)
		}
	}
}
