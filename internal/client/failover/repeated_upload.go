package failover

import "slices"

// IsRepeatedUpload reports whether the attempt is at an own gateway, and one of those has failed or is silent after
// the last byte of the update. A standby accepts such an upload after the deadline.
func (attempt *Attempt) IsRepeatedUpload() bool {
	operation := attempt.operation
	if !attempt.IsAtOwnGateway() {
		return false
	}
	for gateway, listed := range operation.candidates {
		if listed.hasLostUpload && !operation.hasRefused[gateway.Key] {
			return true
		}
	}
	return slices.ContainsFunc(operation.attempts, func(open *Attempt) bool {
		return open != attempt && open.IsAtOwnGateway() && !open.promisedAt.IsZero() && !open.silentSince.IsZero()
	})
}
