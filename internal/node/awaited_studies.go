package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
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

// countWaitingHospitals includes those whose workstations wait at another hospital's validator. That one may lie, so it
// is believed about only one hospital that has a gateway in service. Faulty validators alone then stay below the count
// that ends a backoff.
func (tracker *demandTracker) countWaitingHospitals(study *membership.Membership) (hospitalCount int) {
	id := study.GetID()
	isWaitingAt := func(key identity.PublicKey) bool {
		awaited := tracker.peers.GetStatus(key).AwaitedStudies
		if key == tracker.self {
			awaited = tracker.sessions.AwaitedStudies
		}
		return awaited.Contains(id) && tracker.peers.IsConnected(key)
	}
	isInService := func(key identity.PublicKey) bool {
		return tracker.peers.IsConnected(key) && !tracker.peers.GetStatus(key).IsOutOfService
	}
	demands := tracker.listRemoteDemands(study)
	bypassedCount := 0
	for index := range study.Hospitals {
		hospital := &study.Hospitals[index]
		switch {
		case !study.IsJoinedBy(hospital):
		case isWaitingAt(hospital.Key) || isWaitingAt(hospital.Standby.Key):
			hospitalCount++
		case !slices.ContainsFunc(demands, func(demand *peers.RemoteDemand) bool { return demand.Contains(id, index) }):
		case isInService(hospital.Key) || isInService(hospital.Standby.Key):
			bypassedCount = 1
		default:
			hospitalCount++
		}
	}
	return hospitalCount + bypassedCount
}

// listRemoteDemands returns those of the connected validators that have one.
func (tracker *demandTracker) listRemoteDemands(study *membership.Membership) (demands []*peers.RemoteDemand) {
	for index := range study.Hospitals {
		hospital := &study.Hospitals[index]
		demand := tracker.peers.GetStatus(hospital.Key).RemoteDemand
		if hospital.Key == tracker.self {
			demand = tracker.sessions.RemoteDemand
		}
		if demand != nil && !hospital.IsMember && tracker.peers.IsConnected(hospital.Key) {
			demands = append(demands, demand)
		}
	}
	return demands
}
