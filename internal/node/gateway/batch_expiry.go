package gateway

import "time"

// computeExpiry returns when the batch drops the members that have not countersigned.
func (batch *batch) computeExpiry() time.Time {
	sealer := batch.sealer
	minTimeout := sealer.TimeoutFactor.Scale(maxLag + sealer.Round.GetEvidenceTime())
	timeout := sealer.TimeoutFactor.Scale(responseTimeout + sealer.Round.GetEvidenceTime())
	if batch.isDelayedByFailedMembers() {
		timeout = minTimeout
	}
	expiresAt := batch.progressAt.Add(timeout)
	if !sealer.isDue() || batch.firstSignedAt.IsZero() {
		return expiresAt
	}
	// Each faulty member can invalidate one more draft after the deadline. So the drafts share the first half of the
	// grace period: each gets half of what remains of it, and further countersignatures do not extend that.
	dueAt := sealer.Timer.GetDueTime()
	attemptsEnd := dueAt.Add(sealer.getGracePeriod() / 2)
	start := getLater(dueAt, batch.firstSignedAt)
	return getEarlier(expiresAt, start.Add(max(minTimeout, attemptsEnd.Sub(start)/2)))
}

// isDelayedByFailedMembers reports whether the batch has members without a failure in this phase, and all have signed.
func (batch *batch) isDelayedByFailedMembers() bool {
	isAnyWaiting := false
	for position, member := range batch.members {
		if batch.sealer.members.failureCounts[member.workstation] == 0 {
			if batch.countersignatures[position] == nil {
				return false
			}
			isAnyWaiting = true
		}
	}
	return isAnyWaiting
}

func getEarlier(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}

func getLater(left, right time.Time) time.Time {
	if right.After(left) {
		return right
	}
	return left
}
