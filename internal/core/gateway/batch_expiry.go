package gateway

import (
	"slices"
	"time"
)

// computeExpiry returns when the batch gives up on missing countersignatures, if the waiting submissions are fast.
func (batch *batch) computeExpiry() time.Time {
	sealer := batch.sealer
	minTimeout := sealer.TimeoutFactor.Scale(maxLag + sealer.Round.GetEvidenceTime())
	fingerprintTime := fingerprintTimePerElement * time.Duration(sealer.Round.Layout.ParameterCount)
	timeout := sealer.TimeoutFactor.Scale(responseTimeout + fingerprintTime + sealer.Round.GetEvidenceTime())
	expiresAt := batch.extendTimeout(timeout)
	if batch.isDelayedByFailedSubmissions() {
		expiresAt = batch.progressAt.Add(minTimeout)
	}
	if !sealer.isDue() || batch.firstSignedAt.IsZero() {
		return expiresAt
	}
	// Each faulty submission can invalidate one more draft after the deadline. So the drafts share the time until the
	// last seal: each gets half of what remains of it, and further countersignatures do not extend that.
	start := getLater(sealer.Timer.GetDueTime(), batch.firstSignedAt)
	return getEarlier(expiresAt, start.Add(max(minTimeout, sealer.computeLastSealTime().Sub(start)/2)))
}

// extendTimeout returns the end of timeout times the number of silent submissions for each one that has signed. When
// most are silent the likely cause is overload, which another draft would increase, since all then sign again. The
// extension ends one timeout before the cutoff, so that faulty submissions cost the others only time.
func (batch *batch) extendTimeout(timeout time.Duration) time.Time {
	silentCount := batch.countSilentSubmissions()
	extended := timeout * time.Duration(silentCount/(1+len(batch.submissions)-silentCount))
	cutoff := batch.sealer.computeCutoff()
	return batch.progressAt.Add(max(timeout, min(extended, cutoff.Sub(batch.progressAt)-timeout)))
}

func (batch *batch) countSilentSubmissions() (silentCount int) {
	for _, countersignature := range batch.countersignatures {
		if countersignature == nil {
			silentCount++
		}
	}
	return silentCount
}

// computeOverloadExpiry returns the time until which the submissions that wait for the draft gain nothing from another
// one.
// It depends on their own response times, so a faulty submission cannot delay a fast one with it.
func (batch *batch) computeOverloadExpiry() time.Time {
	sealer := batch.sealer
	if sealer.isRemote(batch.hospital) {
		return time.Time{}
	}
	responseTimes := batch.listWaitingResponseTimes()
	if len(responseTimes) == 0 {
		return sealer.Host.Now().Add(responseTimeout)
	}
	responseTime := slices.Min(responseTimes)
	start := getLater(batch.committedAt, batch.firstSignedAt)
	timeout := responseTimeFactor * (responseTime - sealer.TimeoutFactor.Scale(maxLag+sealer.Round.GetEvidenceTime()))
	slowTime := sealer.TimeoutFactor.Scale(responseTimeout)
	if responseTime > slowTime {
		start = batch.progressAt
	}
	isOverloaded := min(responseTime, sealer.submissions.maxLateResponseTime) > slowTime
	if isOverloaded && !batch.firstSignedAt.IsZero() && 2*batch.countSilentSubmissions() > len(batch.submissions) {
		return start.Add(timeout)
	}
	// A silent submission may have crashed. While another draft may fit in the bound, it keeps half of the spare time.
	// Without an overload, a long responseTime may have been a pause that does not recur.
	remaining := sealer.computeLastSealTime().Add(sealer.getGracePeriod() / 2).Sub(start)
	if _, deadline := sealer.Timer.GetWindow(); sealer.isDue() && isOverloaded {
		// An overload causes pauses itself, and another draft would prolong it, so those are no spare time.
		remaining -= sealer.getGraceStart().Sub(deadline)
	}
	if remaining > responseTime {
		timeout = min(timeout, (remaining-responseTime)/2)
	} else if !isOverloaded {
		timeout = min(timeout, remaining/2)
	}
	return start.Add(timeout)
}

// listWaitingResponseTimes covers the submissions that have signed the draft, and those that are ready for the next.
func (batch *batch) listWaitingResponseTimes() (responseTimes []time.Duration) {
	for position, submission := range batch.submissions {
		if batch.countersignatures[position] != nil {
			responseTimes = append(responseTimes, submission.responseTime)
		}
	}
	for _, submission := range batch.sealer.submissions.admitted {
		if submission.hospital == batch.hospital &&
			(submission.state == submissionReady || submission.state == submissionDeferred) {
			responseTimes = append(responseTimes, submission.responseTime)
		}
	}
	return responseTimes
}

// isDelayedByFailedSubmissions reports whether the batch has submissions without a failure in this phase, and all have
// signed.
func (batch *batch) isDelayedByFailedSubmissions() bool {
	isAnyWaiting := false
	for position, submission := range batch.submissions {
		if batch.sealer.submissions.failureCounts[submission.workstation] == 0 {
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
