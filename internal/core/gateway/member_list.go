package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// memberList holds the members of a phase, and what is remembered of those that are dropped.
type memberList struct {
	*environment
	// admitted holds the members that are not dropped, in order of admission.
	admitted []*Member
	// byWorkstation holds the same members.
	byWorkstation map[uint32][]*Member
	// failureCounts is by workstation, and histories by hospital index.
	failureCounts map[uint32]int
	histories     map[identity.HospitalIndex]*history
	// maxResponseTime is the longest Member.responseTime of the own hospital in the phase.
	maxResponseTime time.Duration
	// maxLateResponseTime counts only the time after the deadline. An earlier pause indicates no present overload.
	maxLateResponseTime time.Duration
	// hasLateUpload marks the workstations that have repeated an upload after the deadline.
	hasLateUpload map[uint32]bool
	// measuredAt and usedGrace are those of the last measureUnpausedTime.
	measuredAt time.Time
	usedGrace  time.Duration
}

func (list *memberList) addMember(member *Member) {
	list.admitted = append(list.admitted, member)
	list.byWorkstation[member.workstation] = append(list.byWorkstation[member.workstation], member)
}

// dropMember answers the pending request of member, and each later one, with refusal.
func (list *memberList) dropMember(member *Member, refusal *protocol.Response) {
	if member.state == memberDropped {
		return
	}
	member.markDropped(refusal)
	isSame := func(other *Member) bool { return other == member }
	list.admitted = slices.DeleteFunc(list.admitted, isSame)
	list.byWorkstation[member.workstation] = slices.DeleteFunc(list.byWorkstation[member.workstation], isSame)
	member.respond(refusal)
}

func (list *memberList) dropWorkstation(workstation uint32, refusal *protocol.Response) {
	for _, member := range slices.Clone(list.byWorkstation[workstation]) {
		list.dropMember(member, refusal)
	}
}

// blameMember drops a member that has invalidated sealed, and charges its workstation one failure.
func (list *memberList) blameMember(sealed *bundle, member *Member, refusal *protocol.Response) {
	list.chargeFailure(sealed, member)
	list.dropMember(member, refusal)
	if list.failureCounts[member.workstation] >= maxFailureCount {
		// The workstation may have been admitted again before this failure was counted.
		list.dropWorkstation(member.workstation, refusal)
	}
}

func (list *memberList) chargeFailure(sealed *bundle, member *Member) {
	list.failureCounts[member.workstation]++
	for _, other := range sealed.members {
		other.isRebuilding = true
	}
	if list.isDue() {
		for _, own := range list.byWorkstation[member.workstation] {
			own.lateFailureCount++
		}
	}
}

func (list *memberList) markReady(member *Member) {
	member.setState(memberReady)
	member.readyAt = list.Host.Now()
	list.histories[member.hospital].recordArrival(member.requestedAt)
}

func (list *memberList) dropMembers(sealed *bundle, refusal *protocol.Response) {
	for _, member := range sealed.members {
		list.dropMember(member, refusal)
	}
}

// listWaitingHospitals returns the hospitals that have an unsealed member, in order of admission.
func (list *memberList) listWaitingHospitals() []identity.HospitalIndex {
	var hospitals []identity.HospitalIndex
	for _, member := range list.admitted {
		if member.state != memberSealed && !slices.Contains(hospitals, member.hospital) {
			hospitals = append(hospitals, member.hospital)
		}
	}
	return hospitals
}

// isCollectingCheckIns reports, after the deadline, whether the next group of hospital waits for more members. Sealing
// each member as it becomes ready would exhaust the limit.
func (list *memberList) isCollectingCheckIns(hospital identity.HospitalIndex) bool {
	dueTime := list.Timer.GetDueTime()
	var oldest *Member
	for _, member := range list.admitted {
		switch {
		case member.checkIn == nil || member.hospital != hospital || member.state == memberSealed:
		case member.state == memberVerifying && !member.requestedAt.After(dueTime):
			return true
		case oldest == nil:
			oldest = member
		}
	}
	if oldest == nil || !oldest.requestedAt.After(dueTime) {
		return false
	}
	// The wait doubles from group to group, so that a few groups span the grace period.
	delay := max(list.TimeoutFactor.Scale(maxLag), oldest.requestedAt.Sub(dueTime))
	return list.Host.Now().Sub(oldest.requestedAt) < delay
}

func (list *memberList) describeBacklog(hospital identity.HospitalIndex) (ready []*Member, waiting backlog) {
	now := list.Host.Now()
	waiting = backlog{
		history:       *list.histories[hospital],
		missingCount:  list.countMissing(hospital),
		oldestReadyAt: now,
	}
	for _, member := range list.admitted {
		switch {
		case member.hospital != hospital:
			continue
		case member.state == memberSealed:
		case member.state == memberReady:
			waiting.oldestReadyAt = getEarlier(waiting.oldestReadyAt, member.readyAt)
			waiting.isRebuilding = waiting.isRebuilding || member.isRebuilding
			ready = append(ready, member)
		case list.hasSelectedMember(member.workstation):
			continue
		case member.isArriving(now):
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
