package gateway

import (
	"slices"
	"time"
)

const (
	// countersignTimeout is the longest that a draft waits without any new countersignature.
	countersignTimeout = 3 * time.Second
	// minCountersignTimeout is how much slower than the fastest member any member may be.
	minCountersignTimeout = 250 * time.Millisecond
)

// computeDraftExpiry returns when the draft of sealed drops the members that have not countersigned.
func (gateway *Gateway) computeDraftExpiry(sealed *bundle) time.Time {
	minTimeout := gateway.TimeoutFactor.Scale(minCountersignTimeout)
	timeout := gateway.TimeoutFactor.Scale(countersignTimeout)
	if gateway.isDelayedByFailedMembers(sealed) {
		timeout = minTimeout
	}
	expiresAt := sealed.draft.progressAt.Add(timeout)
	if !gateway.Timer.IsDue() || sealed.draft.firstSignedAt.IsZero() {
		return expiresAt
	}
	// Each faulty member can spoil one more draft after the deadline. So the drafts share the first half of the grace
	// period: each gets half of what remains of it, and further countersignatures do not extend that.
	dueAt := gateway.Timer.GetDueTime()
	budgetEnd := dueAt.Add(time.Duration(gateway.State.Membership.Settings.GracePeriod) / 2)
	start := slices.MaxFunc([]time.Time{dueAt, sealed.draft.firstSignedAt}, time.Time.Compare)
	limit := start.Add(max(minTimeout, budgetEnd.Sub(start)/2))
	return slices.MinFunc([]time.Time{expiresAt, limit}, time.Time.Compare)
}

// isDelayedByFailedMembers reports whether sealed has members without a failure in this phase, and all have signed.
func (gateway *Gateway) isDelayedByFailedMembers(sealed *bundle) bool {
	isAnyWaiting := false
	for _, member := range sealed.members {
		if gateway.failureCounts[member.workstation] == 0 {
			if member.countersignature == nil {
				return false
			}
			isAnyWaiting = true
		}
	}
	return isAnyWaiting
}
