package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// submissionList holds the submissions of a phase, and what is remembered of those that are dropped.
type submissionList struct {
	*environment
	// admitted holds the submissions that are not dropped, in order of admission.
	admitted []*Submission
	// byWorkstation holds the same submissions.
	byWorkstation map[uint32][]*Submission
	// failureCounts is by workstation, and histories by hospital index.
	failureCounts map[uint32]int
	histories     map[identity.HospitalIndex]*history
	// maxResponseTime is the longest Submission.responseTime of the own hospital in the phase.
	maxResponseTime time.Duration
	// maxLateResponseTime counts only the time after the deadline. An earlier pause indicates no present overload.
	maxLateResponseTime time.Duration
	// hasLateUpload marks the workstations that have repeated an upload after the deadline.
	hasLateUpload map[uint32]bool
	// restartDeadlines holds, by workstation, until when restartUpload awaits its next request.
	restartDeadlines map[uint32]time.Time
	remoteHospitals  map[identity.HospitalIndex]remoteHospital
	// retainedUploads is by workstation.
	retainedUploads map[uint32]*retainedUpload
	// measuredAt and usedGrace are those of the last measureUnpausedTime.
	measuredAt time.Time
	usedGrace  time.Duration
}

func (list *submissionList) addSubmission(submission *Submission) {
	delete(list.restartDeadlines, submission.workstation)
	index := len(list.admitted)
	if list.findRetainedUpload(submission) != nil {
		// A continued upload has had its turn in the queue.
		for index > 0 && list.admitted[index-1].state == submissionQueued {
			index--
		}
	}
	list.admitted = slices.Insert(list.admitted, index, submission)
	list.byWorkstation[submission.workstation] = append(list.byWorkstation[submission.workstation], submission)
}

// dropSubmission answers the pending request of submission, and each later one, with refusal.
func (list *submissionList) dropSubmission(submission *Submission, refusal *protocol.Response) {
	if submission.state == submissionDropped {
		return
	}
	submission.markDropped(refusal)
	isSame := func(other *Submission) bool { return other == submission }
	list.admitted = slices.DeleteFunc(list.admitted, isSame)
	list.byWorkstation[submission.workstation] = slices.DeleteFunc(list.byWorkstation[submission.workstation], isSame)
	submission.respond(refusal)
}

func (list *submissionList) dropWorkstation(workstation uint32, refusal *protocol.Response) {
	for _, submission := range slices.Clone(list.byWorkstation[workstation]) {
		list.dropSubmission(submission, refusal)
	}
}

// rejectSubmission drops a submission that has invalidated sealed, and charges its workstation one failure.
func (list *submissionList) rejectSubmission(sealed *bundle, submission *Submission, refusal *protocol.Response) {
	list.chargeFailure(sealed, submission)
	list.dropSubmission(submission, refusal)
	if list.failureCounts[submission.workstation] >= maxFailureCount {
		// The workstation may have been admitted again before this failure was counted.
		list.dropWorkstation(submission.workstation, refusal)
	}
}

func (list *submissionList) chargeFailure(sealed *bundle, submission *Submission) {
	list.failureCounts[submission.workstation]++
	for _, other := range sealed.submissions {
		other.isRebuilding = true
	}
	if list.isDue() {
		for _, own := range list.byWorkstation[submission.workstation] {
			own.lateFailureCount++
		}
	}
}

func (list *submissionList) markReady(submission *Submission) {
	submission.setState(submissionReady)
	submission.readyAt = list.Host.Now()
	list.histories[submission.hospital].recordArrival(submission.requestedAt)
}

func (list *submissionList) dropSubmissions(sealed *bundle, refusal *protocol.Response) {
	for _, submission := range sealed.submissions {
		list.dropSubmission(submission, refusal)
	}
}

// listWaitingHospitals returns the hospitals that have an unsealed submission, in order of admission.
func (list *submissionList) listWaitingHospitals() []identity.HospitalIndex {
	var hospitals []identity.HospitalIndex
	for _, submission := range list.admitted {
		if submission.state != submissionSealed && !slices.Contains(hospitals, submission.hospital) {
			hospitals = append(hospitals, submission.hospital)
		}
	}
	return hospitals
}

// isCollectingCheckIns reports, after the deadline, whether the next group of hospital waits for more submissions.
// Sealing each submission as it becomes ready would exhaust the limit.
func (list *submissionList) isCollectingCheckIns(hospital identity.HospitalIndex, freeSlotCount int) bool {
	dueTime := list.Timer.GetDueTime()
	var oldest *Submission
	for _, submission := range list.admitted {
		switch {
		case submission.checkIn == nil || submission.hospital != hospital || submission.state == submissionSealed:
		case submission.state == submissionVerifying && !submission.requestedAt.After(dueTime):
			return true
		case oldest == nil:
			oldest = submission
		}
	}
	if oldest == nil || !oldest.requestedAt.After(dueTime) {
		return false
	}
	// The wait doubles from group to group, so that the remaining slots span the grace period.
	delay := max(list.TimeoutFactor.Scale(maxLag), oldest.requestedAt.Sub(dueTime),
		list.getGracePeriod()>>max(1, freeSlotCount))
	return list.Host.Now().Sub(oldest.requestedAt) < delay
}

func (list *submissionList) describeBacklog(hospital identity.HospitalIndex) (ready []*Submission, waiting backlog) {
	now := list.Host.Now()
	waiting = backlog{
		history:       *list.histories[hospital],
		missingCount:  list.countMissing(hospital),
		oldestReadyAt: now,
	}
	for _, submission := range list.admitted {
		switch {
		case submission.hospital != hospital:
			continue
		case submission.state == submissionSealed:
		case submission.state == submissionReady:
			waiting.oldestReadyAt = getEarlier(waiting.oldestReadyAt, submission.readyAt)
			waiting.isRebuilding = waiting.isRebuilding || submission.isRebuilding
			ready = append(ready, submission)
		case list.hasSelectedSubmission(submission.workstation):
			continue
		case submission.isArriving(now):
			waiting.arrivingCount++
		default:
			continue // A stalled upload counts as missing.
		}
		waiting.missingCount--
	}
	waiting.readyCount = len(ready)
	if list.isRemote(hospital) {
		waiting.isComplete = list.countMissingOfOtherHomes() == waiting.missingCount && waiting.arrivingCount == 0
		// The gateway cannot know how many of the missing workstations will fail over to it, so it expects one more.
		waiting.missingCount = min(1, waiting.missingCount)
		waiting.expectedCount = waiting.arrivalCount + waiting.missingCount
	} else {
		waiting.expectedCount = list.Progress.CountExpected(hospital)
	}
	return ready, waiting
}
