package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
)

// finishUpload queues the update that UploadBody.ReadFrom has read. connection gets a commitment or a refusal.
func (gateway *Gateway) finishUpload(connection *Connection) {
	submission := connection.submission
	submissions := gateway.submissions
	switch {
	case submission.state == submissionUploading && submission.upload.refusal != nil:
		submissions.dropSubmission(submission, submission.upload.refusal)
	case submission.state != submissionUploading || !submission.upload.isRead:
		connection.respond(protocol.Refuse(protocol.RefusalInvalid,
			"FinishUpload must follow BeginUpload once, with the whole update"))
		connection.Close()
	case submissions.findEqualUpdate(submission) != nil:
		submissions.mergeSubmission(submission, submissions.findEqualUpdate(submission))
	case submissions.hasSelectedSubmission(submission.workstation), submission.awaitsEarlierBatch():
		// Only a countersignature shows which of the two updates is the workstation's own.
		gateway.storage.completeUpdate(submission)
		submission.setState(submissionDeferred)
	default:
		gateway.storage.completeUpdate(submission)
		submissions.markReady(submission)
	}
	gateway.RequestUpdate(0)
}

func (submission *Submission) isTransferring(now time.Time) bool {
	return submission.state == submissionUploading && !submission.upload.isStalled(now)
}

// isArriving reports whether the submission is expected to become ready soon.
func (submission *Submission) isArriving(now time.Time) bool {
	return submission.state == submissionVerifying || submission.state == submissionQueued ||
		submission.isTransferring(now)
}

// findRemoteUploadRefusal returns why the gateway cannot take an update of the remote hospital home now, or nil.
func (gateway *Gateway) findRemoteUploadRefusal(home identity.HospitalIndex) *protocol.Response {
	unfinishedCount := 0
	for _, submission := range gateway.submissions.admitted {
		if submission.home == home &&
			(submission.state == submissionQueued || submission.state == submissionUploading) {
			unfinishedCount++
		}
	}
	// Half of the downlink is left for shards and other remote hospitals. A gateway on a slow link thus takes only the
	// uploads that it can finish, and the others go to the next one at once. Other hospitals' uploads do not count,
	// because a liar could fill the queue with them.
	updateBytes := field.ElementSize * gateway.Round.Layout.ParameterCount
	queueTime := gateway.Host.GetLinkRates().Receive.ComputeTime(unfinishedCount * updateBytes)
	if 2*queueTime > max(0, gateway.computeUploadEnd().Sub(gateway.Host.Now())) {
		return refuseAsUnavailable("the hospital's earlier uploads need %v of the gateway's link", queueTime)
	}
	return nil
}

// startQueuedUploads limits the uploads of each hospital separately.
func (gateway *Gateway) startQueuedUploads() {
	now := gateway.Host.Now()
	deadline := gateway.computeUploadEnd()
	lastSealTime := gateway.computeLastSealTime()
	own := &gateway.ownUploads
	own.isEnabled = gateway.Progress.CountExpected(gateway.Hospital) >= membership.LargeHospitalSize
	own.assumedRate = float64(gateway.Round.Membership.Hospitals[gateway.Hospital].GetLocalBytesPerSecond())
	own.update(now)
	own.needsExtension = gateway.countExtensionBatches(gateway.Hospital) > 0
	own.setTimeLimit(gateway.computeExtensionTime().Sub(now))
	overdueCount := gateway.countOverdueUploads(lastSealTime)
	activeCounts := map[identity.HospitalIndex]int{}
	for _, submission := range slices.Clone(gateway.submissions.admitted) {
		isRemote := gateway.isRemote(submission.hospital)
		hasRoom := activeCounts[submission.home] < maxOwnUploadCount && (own.hasRoom() || overdueCount > 0)
		if isRemote {
			hasRoom = activeCounts[submission.home] < maxRemoteUploadCount
		}
		wasWaiting := submission.isWaitingForLimit()
		if submission.state == submissionQueued && (hasRoom || gateway.submissions.hasCompleteUpload(submission)) &&
			!gateway.submissions.awaitsEarlierReader(submission) &&
			gateway.submissions.freeUploadSlot(submission.workstation) {
			gateway.startUpload(submission)
		}
		if !isRemote && submission.state == submissionUploading {
			upload := submission.upload
			if wasWaiting && overdueCount > 0 {
				upload.body.isOverdue = true
				overdueCount--
			}
			own.updatePause(upload, now)
			if upload.body.isPaused.Load() {
				continue
			}
			own.missingBytes += int64(upload.GetSizeBytes()) - upload.receivedBytes.Load()
			own.countUpload(submission.workstation, upload.receivedBytes.Load()-upload.startBytes,
				now.Sub(upload.startedAt), upload.getIdleTime(now))
			if !upload.body.needsNewConnection.Load() && own.isBackingOff(upload, now, lastSealTime) {
				gateway.submissions.restartUpload(submission)
			}
		}
		// An upload that cannot finish must not keep the queued ones waiting until the deadline.
		if isRemote && submission.isTransferring(now) && !submission.upload.isTooSlow(now, deadline) ||
			!isRemote && submission.state == submissionUploading && submission.upload.isLimitedByGateway(now) {
			activeCounts[submission.home]++
		}
	}
}

func (submission *Submission) isWaitingForLimit() bool {
	return submission.state == submissionQueued ||
		submission.state == submissionUploading && submission.upload.body.isPaused.Load()
}

// countOverdueUploads returns how many waiting own uploads must start whatever the limit, so that the local network
// carries all a grace period before lastSealTime. Faulty workstations that imitate a full link thus cost only time.
func (gateway *Gateway) countOverdueUploads(lastSealTime time.Time) (overdueCount int) {
	remainingTime := lastSealTime.Sub(gateway.Host.Now()) - gateway.getGracePeriod()
	hospital := &gateway.Round.Membership.Hospitals[gateway.Hospital]
	maxQueuedCount := hospital.Quota
	if hospital.LocalMbitPerSecond == 0 {
		// The network may be slow. Further uploads would then keep the running ones from ending, and from extending
		// the bound.
		if !gateway.ownUploads.isLinkIdle() {
			return 0
		}
		maxQueuedCount = overdueUploadCount
	}
	queuedCount := 0
	for _, submission := range gateway.submissions.admitted {
		if submission.isWaitingForLimit() && !gateway.isRemote(submission.hospital) {
			queuedCount++
			if gateway.bounds.GetLocalUploadTime(hospital, min(queuedCount, maxQueuedCount)) > remainingTime {
				overdueCount++
			}
		}
	}
	return overdueCount
}

// restartUpload closes the connection of submission, and keeps the phase open for the workstation's next request.
func (list *submissionList) restartUpload(submission *Submission) {
	submission.upload.body.needsNewConnection.Store(true)
	delete(list.hasLateUpload, submission.workstation)
	list.restartDeadlines[submission.workstation] = submission.upload.observedAt.Add(list.getGracePeriod())
}

// awaitsRestartedUpload reports whether restartUpload has closed a connection whose last byte came within the grace
// period, and its workstation has neither asked again nor been credited.
func (list *submissionList) awaitsRestartedUpload() bool {
	for workstation, deadline := range list.restartDeadlines {
		if list.Host.Now().Before(deadline) && !list.Progress.HasCompleted(protocol.PhaseSubmit, workstation) {
			return true
		}
	}
	return false
}

func (gateway *Gateway) startUpload(submission *Submission) {
	submission.setState(submissionUploading)
	gateway.submissions.resumeUpload(submission)
	isOwn := !gateway.isRemote(submission.hospital)
	if submission.upload == nil {
		submission.upload = &Upload{
			update:         &maskedUpdate{},
			hasher:         protocol.NewUpdateHasher(gateway.Round.Domain),
			parameterCount: gateway.Round.Layout.ParameterCount,
			stallTimeout:   gateway.TimeoutFactor.Scale(transfer.StallTimeout),
		}
		if isOwn {
			submission.upload.limit = &gateway.ownUploads
		}
		gateway.storage.assignStorage(submission)
	}
	body := submission.upload.startBody(gateway.Host.Now())
	body.needsSmallWindow = isOwn && gateway.ownUploads.needsSmallWindow()
	submission.respond(&protocol.Response{
		ReceivedBytes: body.startBytes, ReceiptWithin: gateway.sealer.estimateReceiptDelay(submission.hospital),
	})
}
