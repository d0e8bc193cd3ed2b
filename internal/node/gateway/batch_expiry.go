package gateway

import "time"

// computeExpiry returns when the batch drops the members that have not countersigned.
func (batch *batch) computeExpiry() time.Time {
	sealer := batch.sealer
	minTimeout := sealer.TimeoutFactor.Scale(maxLag + sealer.Round.GetEvidenceTime())
	timeout := sealer.TimeoutFactor.Scale(responseTimeout + sealer.Round.GetEvidenceTime())
	expiresAt := batch.extendTimeout(timeout)
	if batch.isDelayedByFailedMembers() {
		expiresAt = batch.progressAt.Add(minTimeout)
	}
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

// extendTimeout returns the end of timeout times the number of silent members for each one that has signed. When most
// are silent the likely cause is overload, which dropping them would increase, since they then upload again. The
// extension ends one timeout before the cutoff, so that faulty members cost the others only time.
func (batch *batch) extendTimeout(timeout time.Duration) time.Time {
	silentCount := 0
	for _, countersignature := range batch.countersignatures {
		if countersignature == nil {
			silentCount++
		}
	}
	extended := timeout * time.Duration(silentCount/(1+len(batch.members)-silentCount))
	cutoff := batch.sealer.computeCutoff()
	return batch.progressAt.Add(max(timeout, min(extended, cutoff.Sub(batch.progressAt)-timeout)))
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
