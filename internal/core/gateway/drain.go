package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// The validators keep a due phase open until the gateway is drained: it has no live submission and no unfinalized
// bundle.
// A submission is live until it has made no progress for the grace period. Only its own gateway can judge that, because
// a gateway sends nothing while it receives and sums (journal/drained-gateways.md).

const (
	// progressStepCount divides an update into the steps that count as progress.
	progressStepCount = 16
	// linkFlowCount is the number of flows that may share a hospital's link, most of them its gateway's shards.
	linkFlowCount = 128
)

// IsBusy reports whether the gateway holds or awaits a check-in or an update that it still expects to be finalized.
func (gateway *Gateway) IsBusy() bool {
	expectsSubmissions := gateway.Timer.AwaitsRepeatedUploads() || gateway.expectsDelayedSubmissions() ||
		gateway.submissions.awaitsRestartedUpload() || gateway.awaitsRepeatedCheckIns()
	if expectsSubmissions && gateway.Progress.CountMissing(gateway.Hospital) > 0 {
		return true
	}
	return slices.ContainsFunc(gateway.submissions.admitted, gateway.submissions.isLive) ||
		slices.ContainsFunc(gateway.bundles.live, func(sealed *bundle) bool {
			return sealed.state != bundleBlocked && sealed.state != bundleCountersigning &&
				gateway.hasPendingSubmission(sealed)
		})
}

// awaitsRepeatedCheckIns reports whether the gateway has entered a due check-in, as after a restart, and its
// workstations may still be in their backoff.
func (gateway *Gateway) awaitsRepeatedCheckIns() bool {
	return gateway.Phase == protocol.PhaseCheckIn && gateway.isDue() &&
		gateway.Host.Now().Sub(gateway.sealer.createdAt) < arrivalTimeout
}

func (list *submissionList) isLive(submission *Submission) bool {
	timeout := list.getGracePeriod()
	switch {
	case submission.askedAt.IsZero():
	case list.maxResponseTime == 0:
		// Without any answer, the gateway cannot tell an overload from a hang, and no colleague needs another batch.
		timeout += list.Round.GetEvidenceTime() + membership.MinBatchTime
	case list.maxLateResponseTime > timeout:
		timeout = responseTimeFactor * list.maxLateResponseTime
	default:
		timeout += list.Round.GetEvidenceTime()
	}
	return submission.idleTime < timeout
}

// updateIdleTimes measures for how long the gateway has waited for each submission.
func (list *submissionList) updateIdleTimes() {
	elapsed := list.measureUnpausedTime()
	uploadCounts := map[identity.HospitalIndex]int64{}
	for _, submission := range list.admitted {
		if submission.state == submissionUploading {
			uploadCounts[submission.home]++
		}
	}
	for _, submission := range list.admitted {
		isIdle := !submission.askedAt.IsZero()
		if submission.state == submissionUploading {
			// The uploads of a hospital share its link, so each needs only its part of a step.
			stepBytes := list.computeStepBytes(submission) / uploadCounts[submission.home]
			hasProgressed := submission.upload.recordProgress(stepBytes)
			isIdle = !hasProgressed
		}
		// The time before the first update at which a submission is idle may precede its last progress.
		if isIdle && submission.wasIdle {
			submission.idleTime += elapsed
		} else {
			submission.idleTime = 0
		}
		submission.wasIdle = isIdle
	}
}

// computeStepBytes returns a part of the update, or a flow's part of the slower approved link in the grace period.
func (list *submissionList) computeStepBytes(submission *Submission) int64 {
	hospitals := list.Round.Membership.Hospitals
	rate := min(hospitals[submission.home].GetLinkBytesPerSecond(), hospitals[list.Hospital].GetLinkBytesPerSecond())
	linkBytes := rate * list.getGracePeriod().Milliseconds() / 1000
	return min(int64(submission.upload.GetSizeBytes())/progressStepCount, linkBytes/linkFlowCount)
}

// measureUnpausedTime returns the time since its last call, without the validators' pauses after the deadline.
func (list *submissionList) measureUnpausedTime() time.Duration {
	now := list.Host.Now()
	elapsed := now.Sub(list.measuredAt)
	list.measuredAt = now
	if list.isDue() {
		usedGrace := max(list.usedGrace, now.Sub(list.getGraceStart()))
		elapsed = min(elapsed, usedGrace-list.usedGrace)
		list.usedGrace = usedGrace
	}
	return elapsed
}

// recordProgress reports whether the upload has received stepBytes since its last step, or waits for the gateway.
func (upload *Upload) recordProgress(stepBytes int64) (hasProgressed bool) {
	receivedBytes := upload.receivedBytes.Load()
	if receivedBytes-upload.stepEndBytes <= stepBytes && !upload.isWaitingForGateway() {
		return false
	}
	upload.stepEndBytes = receivedBytes
	return true
}

// findLateUploadRefusal returns nil if the gateway takes an upload of workstation at this time. isRepeated is that of
// protocol.Request, which the gateway cannot verify, so it honors it once.
func (list *submissionList) findLateUploadRefusal(workstation uint32, isRepeated bool) *protocol.Response {
	switch {
	case !list.isUploadLate():
		return nil
	case !isRepeated:
		return list.refuseAsLate()
	case list.hasLateUpload[workstation]:
		// Another gateway may still take it, so this refusal must not be final.
		return refuseAsUnavailable("workstation %d has already uploaded here after the deadline", workstation)
	}
	return nil
}

// computeLastSealTime returns when the last batch must be sealed to be delivered within the gateway's bound, also if
// faulty submissions force further drafts.
func (environment *environment) computeLastSealTime() time.Time {
	hospital := &environment.Round.Membership.Hospitals[environment.Hospital]
	bounds := environment.bounds
	reserve := bounds.GetBatchTime(hospital) + bounds.GetSplitTime(hospital) + bounds.GetRedraftTime(hospital) +
		environment.getGracePeriod()/2
	start := environment.getBoundStart()
	return start.Add(environment.Timer.GetBound() - reserve)
}

// computeUploadEnd returns when remote uploads should be complete: at the deadline, while they have more time before it
// than after it.
func (environment *environment) computeUploadEnd() time.Time {
	_, deadline := environment.Timer.GetWindow()
	lastSealTime := environment.computeLastSealTime()
	if environment.isDue() {
		return lastSealTime
	}
	return getLater(deadline, environment.Host.Now().Add(lastSealTime.Sub(deadline)))
}

// isLinkSlow reports whether a batch takes longer on the own uplink than to prepare.
func (environment *environment) isLinkSlow() bool {
	return computeSendTime(environment.Round, environment.Host.GetLinkRates().Send) > membership.MinBatchTime
}

// computeDueSealTime returns when to seal the ready updates of hospital in a due phase. The zero time means at once.
func (sealer *sealer) computeDueSealTime(hospital identity.HospitalIndex, rule sealingRule, waiting backlog) time.Time {
	dueAt, lastSealTime := sealer.Timer.GetDueTime(), sealer.computeLastSealTime()
	if waiting.oldestReadyAt.After(lastSealTime) {
		// A gateway that has restarted does not know that others have extended the bounds. Sealing each update at once
		// would exhaust its slots, so it uses half of the slack that computeLastSealTime leaves.
		lastSealTime = waiting.oldestReadyAt.Add(sealer.getOverdueWait(hospital))
	}
	incomplete := slices.DeleteFunc(slices.Clone(sealer.submissions.admitted), func(submission *Submission) bool {
		return submission.hospital != hospital ||
			submission.state != submissionQueued && submission.state != submissionUploading ||
			!sealer.submissions.isLive(submission) || sealer.submissions.hasSelectedSubmission(submission.workstation)
	})
	awaitsRestart := !sealer.isRemote(hospital) && sealer.submissions.awaitsRestartedUpload()
	wasReady := !waiting.oldestReadyAt.After(dueAt)
	mayRepeat := waiting.missingCount > 0 &&
		(waiting.lastRequestAt.After(dueAt) || sealer.Timer.AwaitsRepeatedUploads())
	switch {
	case rule.isDispersing && sealer.isLinkSlow():
		return lastSealTime // Another batch would only queue, and later updates would need a third.
	case waiting.readyCount >= rule.maxSize, (wasReady || waiting.isRebuilding) && rule.freeSlotCount > 1:
		return time.Time{}
	case len(incomplete) > 0, awaitsRestart:
		sealTime := sealer.computePartialSealTime(hospital, rule, waiting, incomplete, lastSealTime)
		return getEarlier(lastSealTime, sealTime)
	case rule.isDispersing && !wasReady:
		return lastSealTime // An event ends each wait sooner.
	case !mayRepeat || waiting.isRebuilding:
		return time.Time{}
	}
	// Workstations repeat their uploads within the grace period of each other. Each batch waits for them twice as long
	// as the one before, so that the slots last.
	collectionEnd := waiting.oldestReadyAt.Add(sealer.getGracePeriod() >> (rule.freeSlotCount - 1))
	if sealer.Timer.AwaitsRepeatedUploads() && sealer.isLinkSlow() {
		// The workstations notice the gateway's return within their longest backoff, which is shorter than a batch.
		collectionEnd = getLater(collectionEnd, waiting.firstRequestAt.Add(arrivalTimeout+rule.minPause))
	}
	return getEarlier(lastSealTime, getLater(collectionEnd, waiting.lastRequestAt.Add(rule.minPause)))
}

// computePartialSealTime returns when to seal the ready updates of hospital without the uploads in incomplete.
func (sealer *sealer) computePartialSealTime(
	hospital identity.HospitalIndex, rule sealingRule, waiting backlog, incomplete []*Submission,
	lastSealTime time.Time,
) time.Time {
	sealTime := lastSealTime
	if sealer.needsExtension(hospital) && !sealer.isExtensionOver(waiting.oldestReadyAt) {
		sealTime = getLater(sealer.computeExtensionTime(), waiting.oldestReadyAt.Add(sealer.getOverdueWait(hospital)))
	}
	if rule.freeSlotCount <= 1 || rule.isDispersing {
		return sealTime
	}
	if sealer.isRemote(hospital) {
		// If this gateway fails, its workstations repeat all uploads that are not credited. The slots bound that time
		// (journal/bug-second-failure-in-remote-uploads.md).
		slotTime := lastSealTime.Sub(waiting.oldestReadyAt) / time.Duration(rule.freeSlotCount)
		sealTime = waiting.oldestReadyAt.Add(max(minSealInterval, rule.batchTime, slotTime))
	}
	if len(incomplete) == 0 || rule.batchTime > membership.MinBatchTime {
		return sealTime
	}
	// A further batch costs little, so stalled uploads delay no receipt.
	var stalledAt time.Time
	now := sealer.Host.Now()
	for _, submission := range incomplete {
		upload := submission.upload
		if submission.state == submissionQueued || upload.isWaitingForGateway() {
			return sealTime
		}
		stalledAt = getLater(stalledAt, now.Add(upload.stallTimeout-upload.getIdleTime(now)))
	}
	return getEarlier(sealTime, stalledAt)
}
