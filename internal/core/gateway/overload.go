package gateway

import (
	"cmp"
	"slices"
	"time"
)

// A slow workstation is removed from its draft, but its update stays at the gateway. A second upload
// would add to an overload.

// recordRequest notes that the member is sent a commitment, unless it still owes the answer to an earlier one.
func (member *Member) recordRequest(now time.Time) {
	if member.askedAt.IsZero() {
		member.askedAt = now
	}
}

func (list *memberList) recordResponse(member *Member) {
	if member.askedAt.IsZero() {
		return
	}
	member.responseTime = list.Host.Now().Sub(member.askedAt)
	if !list.isRemote(member.hospital) {
		list.maxResponseTime = max(list.maxResponseTime, member.responseTime)
		list.maxLateResponseTime = max(list.maxLateResponseTime, list.getLateWaitTime(member))
	}
	member.askedAt = time.Time{}
	member.wasIdle = false
}

// getLateWaitTime returns for how long after the deadline member, which owes an answer, has done so.
func (list *memberList) getLateWaitTime(member *Member) time.Duration {
	if !list.isDue() {
		return 0
	}
	return list.Host.Now().Sub(getLater(member.askedAt, list.Timer.GetDueTime()))
}

// suspendMember charges a member that has timed out in sealed one failure, and keeps its update.
func (list *memberList) suspendMember(sealed *bundle, member *Member) {
	list.chargeFailure(sealed, member)
	member.setState(memberSuspended)
	member.bundle = nil
}

func (list *memberList) canSuspend(member *Member) bool {
	return member.state == memberSealed && member.lateFailureCount < maxFailureCount
}

// resumeMembers lets the suspended members that have answered join a draft again. One that has failed repeatedly waits
// for the deadline, so that it invalidates a bounded number of drafts.
func (list *memberList) resumeMembers() {
	for _, member := range list.admitted {
		if member.state == memberSuspended && member.askedAt.IsZero() &&
			(list.isDue() || list.failureCounts[member.workstation] < maxFailureCount) {
			member.setState(memberDeferred)
		}
	}
}

// selectFewestFailures returns the members of ready, which is not empty, with the lowest lateFailureCount. After the
// deadline, a faulty member thus times out in only one draft of a responsive one.
func selectFewestFailures(ready []*Member) []*Member {
	minCount := slices.MinFunc(ready, func(left, right *Member) int {
		return cmp.Compare(left.lateFailureCount, right.lateFailureCount)
	}).lateFailureCount
	return slices.DeleteFunc(ready, func(member *Member) bool { return member.lateFailureCount > minCount })
}

// IsComputing reports whether an update of the own hospital waits for a worker of the gateway, or for a workstation
// that is not much slower than its colleagues. Time on a link does not count, and other hospitals cannot cause it.
func (gateway *Gateway) IsComputing() bool {
	members := gateway.members
	return slices.ContainsFunc(gateway.bundles.live, func(sealed *bundle) bool {
		return !gateway.isRemote(sealed.hospital) && (sealed.state == bundleSumming ||
			sealed.state == bundleAssembling || sealed.state == bundleDelivering && sealed.delivery.isVerifying)
	}) || slices.ContainsFunc(members.admitted, func(member *Member) bool {
		return !gateway.isRemote(member.hospital) && !member.askedAt.IsZero() &&
			members.getLateWaitTime(member) < responseTimeFactor*members.maxLateResponseTime
	})
}
