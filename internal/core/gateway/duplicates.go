package gateway

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// A workstation has several submissions while the gateway cannot tell a retry from a replay. At most one is selected,
// which means ready or sealed. A new request never displaces that one before it is verified, and an equal one joins it.

func (submission *Submission) isSelected() bool {
	return submission.state == submissionReady || submission.state == submissionSealed
}

func (list *submissionList) hasSelectedSubmission(workstation uint32) bool {
	return slices.ContainsFunc(list.byWorkstation[workstation], (*Submission).isSelected)
}

// findSubmission returns the oldest submission of workstation that matches, or nil.
func (list *submissionList) findSubmission(workstation uint32, matches func(*Submission) bool) *Submission {
	submissions := list.byWorkstation[workstation]
	if index := slices.IndexFunc(submissions, matches); index >= 0 {
		return submissions[index]
	}
	return nil
}

func (list *submissionList) findEqualCheckIn(request *checkInRequest) *Submission {
	return list.findSubmission(request.signed.Workstation, func(submission *Submission) bool {
		other := submission.checkIn
		return other.signed.Signature == request.signed.Signature &&
			other.signed.ComputeDigest(list.Round.Domain) == request.signed.ComputeDigest(list.Round.Domain) &&
			slices.EqualFunc(other.ciphertexts, request.ciphertexts, bytes.Equal)
	})
}

// isSuperseded reports whether a check-in that has replaced checkIn is still waiting.
func (list *submissionList) isSuperseded(checkIn *protocol.CheckIn) bool {
	return slices.ContainsFunc(list.byWorkstation[checkIn.Workstation], func(submission *Submission) bool {
		return slices.Contains(submission.supersededSignatures, checkIn.Signature)
	})
}

// selectCheckIn replaces the earlier check-ins of a workstation, which has lost their secrets, with the verified one.
func (list *submissionList) selectCheckIn(verified *Submission) {
	submissions := list.byWorkstation[verified.workstation]
	for _, earlier := range slices.Clone(submissions[:slices.Index(submissions, verified)]) {
		signatures := slices.Concat(verified.supersededSignatures, earlier.supersededSignatures)
		signatures = append(signatures, earlier.checkIn.signed.Signature)
		verified.supersededSignatures = signatures[max(0, len(signatures)-maxSupersededCount):]
		list.dropSubmission(earlier, refuseAsReplaced(verified.workstation))
	}
	list.markReady(verified)
}

// findEqualUpdate returns another submission of the same workstation with the same complete update, or nil.
func (list *submissionList) findEqualUpdate(uploaded *Submission) *Submission {
	return list.findSubmission(uploaded.workstation, func(other *Submission) bool {
		isComplete := other.isSelected() || other.state == submissionDeferred
		return isComplete && other.upload.update.digest == uploaded.upload.update.digest
	})
}

// mergeSubmission gives original the connections of duplicate. Each gets the commitment, and any may countersign.
func (list *submissionList) mergeSubmission(duplicate, original *Submission) {
	for _, connection := range duplicate.connections {
		connection.attachSubmission(original)
	}
	duplicate.connections = nil
	list.dropSubmission(duplicate, nil)
}

// selectDeferredUpdates tries the next update of each workstation whose selected one is dropped.
func (list *submissionList) selectDeferredUpdates() {
	for _, submission := range list.admitted {
		if submission.state == submissionDeferred && !list.hasSelectedSubmission(submission.workstation) &&
			!submission.awaitsEarlierBatch() {
			list.markReady(submission)
		}
	}
}

// freeUploadSlot reports whether workstation may start an upload. At its limit, it drops one that has stalled.
func (list *submissionList) freeUploadSlot(workstation uint32) bool {
	uploadCount := 0
	for _, submission := range list.byWorkstation[workstation] {
		if submission.upload != nil {
			uploadCount++
		}
	}
	if uploadCount < maxWorkstationUploadCount {
		return true
	}
	stalled := list.findSubmission(workstation, func(submission *Submission) bool {
		return submission.state == submissionSuspended ||
			submission.state == submissionUploading && submission.upload.isStalled(list.Host.Now())
	})
	if stalled != nil {
		list.dropSubmission(stalled, refuseAsReplaced(workstation))
	}
	return stalled != nil
}

func refuseAsReplaced(workstation uint32) *protocol.Response {
	return refuseAsUnavailable("a newer request of workstation %d replaced this one", workstation)
}
