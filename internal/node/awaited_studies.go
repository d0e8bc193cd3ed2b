package node

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// demandTracker finds the studies whose workstations have returned during a backoff, which could last another hour.
type demandTracker struct {
	*replica
	// named holds, for each study that has only aborted since, the last time that a notice named it.
	named map[membership.StudyID]demand
}

type demand struct {
	previousRound uint64
	hospitalCount int
	namedAt       time.Time
}

// demandInterval is how often the same waiting hospitals end a backoff on a busy ledger, as after a repaired trainer.
const demandInterval = 5 * time.Minute

// listAwaitedStudies returns protocol.Notice.AwaitedStudies. With isIdle no study is due, so a round costs the others
// nothing. Otherwise a study that keeps aborting needs more waiting hospitals each time, or demandInterval, or it would
// have no backoff.
func (tracker *demandTracker) listAwaitedStudies(isIdle bool) (awaited []membership.StudyID) {
	now := tracker.Host.Now()
	for _, view := range tracker.state.Snapshot.ListStudies() {
		id := view.Membership.GetID()
		if view.Schedule.Backoff == 0 {
			delete(tracker.named, id)
		}
		if !view.Schedule.IsBackedOff || view.Task.Number == 0 || id == tracker.state.Study.GetID() {
			continue
		}
		current := demand{view.Schedule.PreviousRound, tracker.countWaitingHospitals(view.Membership), now}
		last := tracker.named[id]
		isNew := current.hospitalCount > last.hospitalCount || current.previousRound == last.previousRound ||
			now.Sub(last.namedAt) >= demandInterval
		if current.hospitalCount > view.Membership.GetMinNeighborCount() && (isIdle || isNew) {
			tracker.named[id] = demand{current.previousRound, max(current.hospitalCount, last.hospitalCount), now}
			awaited = append(awaited, id)
		}
	}
	return awaited
}

func (tracker *demandTracker) countWaitingHospitals(study *membership.Membership) (hospitalCount int) {
	isWaitingAt := func(key identity.PublicKey) bool {
		awaited := tracker.peers.GetStatus(key).AwaitedStudies
		if key == tracker.self {
			awaited = tracker.sessions.AwaitedStudies
		}
		return awaited.Contains(study.GetID()) && tracker.peers.IsConnected(key)
	}
	for index := range study.Hospitals {
		hospital := &study.Hospitals[index]
		if (isWaitingAt(hospital.Key) || isWaitingAt(hospital.Standby.Key)) && study.IsJoinedBy(hospital) {
			hospitalCount++
		}
	}
	return hospitalCount
}
