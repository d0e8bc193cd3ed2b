package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
)

// An upload with a protocol.Request.UploadID outlives its connection, and the next request with that ID continues it.
// The digest covers the bytes of all connections, and the workstation countersigns only its own digest
// (journal/bug-uploads-restart-from-the-first-byte.md).

// retentionTimeout is how long the gateway keeps an upload that no request continues.
const retentionTimeout = 30 * time.Second

// retainedUpload is the upload of a dropped submission. A workstation has at most one.
type retainedUpload struct {
	*Upload
	id         uint64
	retainedAt time.Time
	// batch is the one that included the update when the submission was dropped, or nil.
	batch *bundle
}

// retainUpload takes the upload from submission, which the caller then drops, and returns nil if that is not resumable.
func (list *submissionList) retainUpload(submission *Submission) *retainedUpload {
	upload := submission.upload
	// A complete update is resumed once, so that the workstation can also replace one that was corrupted.
	if submission.uploadID == 0 || upload == nil || upload.body.GetSizeBytes() == 0 {
		return nil
	}
	list.releaseRetainedUpload(submission.workstation)
	upload.body.stopReader()
	submission.upload = nil
	retained := &retainedUpload{upload, submission.uploadID, list.Host.Now(), submission.bundle}
	if list.retainedUploads == nil {
		list.retainedUploads = map[uint32]*retainedUpload{}
	}
	list.retainedUploads[submission.workstation] = retained
	return retained
}

// retainDisconnectedUpload also keeps a due phase open while an own workstation connects again. That takes less time
// than a hung workstation gets.
func (gateway *Gateway) retainDisconnectedUpload(submission *Submission) {
	list := gateway.submissions
	retained := list.retainUpload(submission)
	hasCountersigned := submission.state == submissionSealed && submission.askedAt.IsZero() &&
		submission.bundle.state != bundleSumming
	if retained == nil || gateway.isRemote(submission.hospital) || hasCountersigned ||
		list.hasLateUpload[submission.workstation] && !retained.hasAdvanced() {
		return
	}
	timeout := gateway.TimeoutFactor.Scale(transfer.StallTimeout)
	if gateway.ownUploads.wasSaturated {
		timeout *= backoffStallFactor // The handshake may lose packets too.
	}
	deadline := gateway.Host.Now().Add(min(timeout, gateway.getGracePeriod()-submission.idleTime))
	list.restartDeadlines[submission.workstation] = getLater(list.restartDeadlines[submission.workstation], deadline)
}

// hasAdvanced reports whether the last connection has added a chunk to an update that is still incomplete.
func (retained *retainedUpload) hasAdvanced() bool {
	receivedBytes := int(retained.receivedBytes.Load())
	return receivedBytes-retained.body.startBytes >= protocol.UploadStepBytes && receivedBytes < retained.GetSizeBytes()
}

// replaceEqualUpload drops the earlier submission with the uploadID of submission. Its workstation has left that
// connection, which the gateway may not notice for a long time.
func (list *submissionList) replaceEqualUpload(submission *Submission) {
	earlier := list.findSubmission(submission.workstation, func(other *Submission) bool {
		return other.uploadID != 0 && other.uploadID == submission.uploadID
	})
	if earlier != nil {
		list.retainUpload(earlier)
		list.dropSubmission(earlier, refuseAsReplaced(submission.workstation))
	}
}

// findRetainedUpload returns the upload that submission continues, or nil.
func (list *submissionList) findRetainedUpload(submission *Submission) *retainedUpload {
	if retained := list.retainedUploads[submission.workstation]; retained != nil && retained.id == submission.uploadID {
		return retained
	}
	return nil
}

// continuesOwnUpload reports whether submission is admitted after the deadline like the upload that it continues. Each
// such request needs a further chunk, so their number is bounded.
func (list *submissionList) continuesOwnUpload(submission *Submission) bool {
	retained := list.findRetainedUpload(submission)
	return retained != nil && retained.hasAdvanced() && !list.isRemote(submission.hospital)
}

// awaitsEarlierReader reports whether the connection that submission replaces may still write to their upload. The
// server closes it at its next heartbeat.
func (list *submissionList) awaitsEarlierReader(submission *Submission) bool {
	retained := list.findRetainedUpload(submission)
	return retained != nil && !retained.body.hasEnded.Load() &&
		list.Host.Now().Sub(submission.requestedAt) < list.TimeoutFactor.Scale(responseTimeout)
}

// hasCompleteUpload reports whether submission continues an upload that needs no further byte.
func (list *submissionList) hasCompleteUpload(submission *Submission) bool {
	retained := list.findRetainedUpload(submission)
	return retained != nil && retained.body.hasEnded.Load() && retained.isRead
}

// resumeUpload gives submission the upload that it continues. Otherwise it frees the one that the workstation has left.
func (list *submissionList) resumeUpload(submission *Submission) {
	retained := list.findRetainedUpload(submission)
	if retained == nil || !retained.body.hasEnded.Load() || retained.refusal != nil {
		list.releaseRetainedUpload(submission.workstation)
		return
	}
	delete(list.retainedUploads, submission.workstation)
	submission.upload = retained.Upload
	submission.earlierBatch = retained.batch
}

// awaitsEarlierBatch reports whether a batch in progress may credit the update. The ledger would reject a second one.
func (submission *Submission) awaitsEarlierBatch() bool {
	endStates := []bundleState{bundleBlocked, bundleFinalized, bundleEnded}
	if submission.earlierBatch != nil && slices.Contains(endStates, submission.earlierBatch.state) {
		submission.earlierBatch = nil
	}
	return submission.earlierBatch != nil
}

func (list *submissionList) releaseRetainedUpload(workstation uint32) {
	if retained := list.retainedUploads[workstation]; retained != nil {
		retained.release()
		delete(list.retainedUploads, workstation)
	}
}

func (list *submissionList) releaseExpiredUploads() {
	for workstation, retained := range list.retainedUploads {
		isRequested := list.findSubmission(workstation, func(submission *Submission) bool {
			return submission.uploadID == retained.id
		}) != nil
		isExpired := list.Host.Now().Sub(retained.retainedAt) > list.TimeoutFactor.Scale(retentionTimeout)
		if isExpired && !isRequested || list.Progress.HasCompleted(protocol.PhaseSubmit, workstation) {
			list.releaseRetainedUpload(workstation)
		}
	}
}
