package light

import (
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// timer implements gateway.Timer from the validators' heartbeats.
type timer struct {
	host    host.Host
	peers   *peers.Table
	context *round.Context
	phase   protocol.Phase
	view    *round.HospitalView
	bounds  membership.DrainBounds
	// start and deadline are zero until f+1 validators have stated a deadline.
	start, deadline  time.Time
	updatedAt, dueAt time.Time
	// foundAt is when they first did. isConfirmed is set once f of them can no longer have selected a later deadline,
	// or the others have stated none for the contact timeout or a quarter of the phase.
	foundAt     time.Time
	isConfirmed bool
	resumption  core.Resumption
}

func (timer *timer) update() {
	now := timer.host.Now()
	elapsed := now.Sub(timer.updatedAt)
	timer.updatedAt = now
	timer.resumption.Update(now, timer.peers, !timer.peers.IsHeardByQuorum(timer.context.Committee))
	deadline, isFound := timer.peers.FindDeadline(timer.context.Committee, timer.context.Domain.Round, timer.phase)
	switch {
	case !timer.dueAt.IsZero():
	case isFound:
		timer.deadline = deadline
		if timer.start.IsZero() {
			timer.start = deadline.Add(-max(deadline.Sub(now), timer.getTimeout()))
			timer.foundAt = now
			timer.resumption.RecordStart(now, deadline, timer.getTimeout())
		}
		// A stated deadline moves if the quorum is lost before it, so the phase ends when f+1 heartbeats set IsDue.
		timer.dueAt, _ = timer.peers.FindDueTime(timer.context.Committee, timer.context.Domain.Round, timer.phase)
	case timer.isStarted():
		// The validators' timers pause without a quorum.
		timer.start = timer.start.Add(elapsed)
		timer.deadline = timer.deadline.Add(elapsed)
	}
	if !timer.isConfirmed && timer.isStarted() {
		timeout := min(timer.peers.GetContactTimeout(), timer.deadline.Sub(timer.foundAt)/4)
		timer.isConfirmed = timer.isBounded() || now.Sub(timer.foundAt) >= timeout
	}
}

func (timer *timer) isBounded() bool {
	return timer.peers.IsDeadlineBounded(timer.context.Committee, timer.context.Domain.Round, timer.phase)
}

// isAdvancedBy reports whether the recorded status makes the next update start, confirm or end the timer.
func (timer *timer) isAdvancedBy(status peers.Status) bool {
	if !timer.isConfirmed && timer.isBounded() {
		return true
	}
	if !timer.dueAt.IsZero() || timer.isStarted() && !status.IsDue {
		return false
	}
	findTime := timer.peers.FindDeadline
	if timer.isStarted() {
		findTime = timer.peers.FindDueTime
	}
	_, isFound := findTime(timer.context.Committee, timer.context.Domain.Round, timer.phase)
	return isFound
}

func (timer *timer) isStarted() bool { return !timer.start.IsZero() }

func (timer *timer) getTimeout() time.Duration {
	if timer.phase == protocol.PhaseCheckIn {
		return time.Duration(timer.context.Study.Settings.CheckInTimeout)
	}
	return time.Duration(timer.context.Study.Settings.SubmitTimeout)
}

// GetWindow implements gateway.Timer. Before the validators' timers start, it assumes that they start now.
func (timer *timer) GetWindow() (start, deadline time.Time) {
	if timer.isStarted() {
		return timer.start, timer.deadline
	}
	now := timer.host.Now()
	return now, now.Add(timer.getTimeout())
}

// GetDueTime implements gateway.Timer.
func (timer *timer) GetDueTime() time.Time { return timer.dueAt }

// GetBound implements gateway.Timer.
func (timer *timer) GetBound() time.Duration {
	view := timer.view
	if timer.dueAt.IsZero() {
		return timer.bounds.GetUploadBound(&view.Membership.Hospitals[view.Hospital])
	}
	return timer.bounds.ObserveDueBound(view.Membership.Hospitals, view.Hospital, view.CountMissing(view.Hospital))
}

// AwaitsRepeatedUploads implements gateway.Timer.
func (timer *timer) AwaitsRepeatedUploads() bool {
	return timer.phase == protocol.PhaseSubmit && timer.resumption.IsRecent(timer.host.Now(), timer.peers)
}
