package gateway

import (
	"cmp"
	"slices"
	"time"
)

// A slow workstation is removed from its draft, but its update stays at the gateway. A second upload
// would add to an overload.

// recordRequest notes that the submission is sent a commitment, unless it still owes the answer to an earlier one.
func (submission *Submission) recordRequest(now time.Time) {
	if submission.askedAt.IsZero() {
		submission.askedAt = now
	}
}

func (list *submissionList) recordResponse(submission *Submission) {
	if submission.askedAt.IsZero() {
		return
	}
	submission.responseTime = list.Host.Now().Sub(submission.askedAt)
	if !list.isRemote(submission.hospital) {
		list.maxResponseTime = max(list.maxResponseTime, submission.responseTime)
		list.maxLateResponseTime = max(list.maxLateResponseTime, list.getLateWaitTime(submission))
	}
	submission.askedAt = time.Time{}
	submission.wasIdle = false
}

// getLateWaitTime returns for how long after the deadline submission, which owes an answer, has done so.
func (list *submissionList) getLateWaitTime(submission *Submission) time.Duration {
	if !list.isDue() {
		return 0
	}
	return list.Host.Now().Sub(getLater(submission.askedAt, list.Timer.GetDueTime()))
}

// suspendSubmission charges a submission that has timed out in sealed one failure, and keeps its update.
func (list *submissionList) suspendSubmission(sealed *bundle, submission *Submission) {
	list.chargeFailure(sealed, submission)
	submission.setState(submissionSuspended)
	submission.bundle = nil
}

func (list *submissionList) canSuspend(submission *Submission) bool {
	return submission.state == submissionSealed && submission.lateFailureCount < maxFailureCount
}

// resumeSubmissions lets the suspended submissions that have answered join a draft again. One that has failed
// repeatedly waits for the deadline, so that it invalidates a bounded number of drafts.
func (list *submissionList) resumeSubmissions() {
	for _, submission := range list.admitted {
		if submission.state == submissionSuspended && submission.askedAt.IsZero() &&
			(list.isDue() || list.failureCounts[submission.workstation] < maxFailureCount) {
			submission.setState(submissionDeferred)
		}
	}
}

// selectFewestFailures returns the submissions of ready, which is not empty, with the lowest lateFailureCount. After
// the deadline, a faulty submission thus times out in only one draft of a responsive one.
func selectFewestFailures(ready []*Submission) []*Submission {
	minCount := slices.MinFunc(ready, func(left, right *Submission) int {
		return cmp.Compare(left.lateFailureCount, right.lateFailureCount)
	}).lateFailureCount
	return slices.DeleteFunc(ready, func(submission *Submission) bool { return submission.lateFailureCount > minCount })
}

// IsComputing reports whether an update of the own hospital waits for a worker of the gateway, or for a workstation
// that is not much slower than its colleagues. Time on a link does not count, and other hospitals cannot cause it.
func (gateway *Gateway) IsComputing() bool {
	submissions := gateway.submissions
	return slices.ContainsFunc(gateway.bundles.live, func(sealed *bundle) bool {
		return !gateway.isRemote(sealed.hospital) && (sealed.state == bundleSumming ||
			sealed.state == bundleAssembling || sealed.state == bundleDelivering && sealed.delivery.isVerifying)
	}) || slices.ContainsFunc(submissions.admitted, func(submission *Submission) bool {
		return !gateway.isRemote(submission.hospital) && !submission.askedAt.IsZero() &&
			submissions.getLateWaitTime(submission) < responseTimeFactor*submissions.maxLateResponseTime
	})
}

func (gateway *Gateway) observeWidespreadWork() {
	gateway.wasWorkWidespread = gateway.wasWorkWidespread || gateway.isDue() &&
		gateway.Peers.IsWorkWidespread(gateway.Round.Committee, gateway.Round.Domain.Round, gateway.Phase)
}

// acceptsLateUploads reports whether the deadline has passed while many hospitals were still uploading, and a short
// batch still fits the bound. The cause may be an overload of the workstations, which no gateway can measure. A refusal
// would add to it, because each workstation then asks f+1 validators. The phase still ends once all are drained.
func (gateway *Gateway) acceptsLateUploads() bool {
	hospital := &gateway.Round.Membership.Hospitals[gateway.Hospital]
	return gateway.wasWorkWidespread && gateway.bounds.GetBatchTime(hospital) <= gateway.getGracePeriod() &&
		gateway.Host.Now().Before(gateway.computeLastSealTime())
}
