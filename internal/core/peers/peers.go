// Package peers tracks what other validators say about themselves in their heartbeats.
//
// A status is an unsigned hint: it affects when this validator acts and whom it asks, never what it accepts.
package peers

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// IdleInterval separates the heartbeats of an idle validator.
	IdleInterval = 2 * time.Second
	// BusyInterval separates those of one that is due, or busy other than long before the upload deadline.
	BusyInterval = time.Second
	// ContactTimeout is how long after its last heartbeat a peer counts as connected.
	ContactTimeout = 5 * time.Second
	// busyTimeout is how long an announcement of work in progress holds without being repeated.
	busyTimeout = 3 * time.Second
	// OverdueTimeout is how long after its last heartbeat a peer's next one is overdue.
	OverdueTimeout = IdleInterval + time.Second
	// reorderWindow is for how long a positive Echo.IsHeard overrides a negative one. It is below the interval of
	// periodic heartbeats, so that those still report a failed link.
	reorderWindow = BusyInterval / 2
)

// Status is the header of wire.KindPeerStatus.
type Status struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint64
	// Height counts the executed blocks or, to and from a light gateway, the events of its hospital in Round.
	Height uint64
	Round  uint64
	Phase  protocol.Phase
	// IsDue states that the deadlines of a quorum for Phase have passed, or that nobody is missing.
	IsDue bool
	// IsBusy announces that the sender's gateway has a live submission, or a group or batch that is not finalized.
	// In the recovery phase, it announces that the sender still receives data or computes.
	IsBusy bool
	// IsOutOfService states that the sender has not caught up, or that no quorum hears it. Unless it is busy, notices
	// treat it as silent.
	IsOutOfService bool
	// HasWaitingWorkstations announces that a workstation of the sender's hospital has recently found the sender not
	// ready. It applies to the receiver's check-in phase, which the sender may not have reached yet.
	HasWaitingWorkstations bool
	// AwaitedStudies has those for whose round a workstation of the sender's hospital waits.
	AwaitedStudies membership.StudyFilter
	// RemoteDemand is nil unless workstations of other hospitals wait at the sender.
	RemoteDemand *RemoteDemand
	// Only monitoring reads these. ServedHospitalNumber is 1 plus the result of Gateway.FindServedHospital, or 0.
	IsDiskStalled        bool
	ServedHospitalNumber uint32
	// ReceiveBytesPerSecond is the rate of the sender's downlink.
	ReceiveBytesPerSecond uint64
	// SlowestSendBytesPerSecond is the lowest approved rate of a hospital that sends updates in Round, or 0.
	SlowestSendBytesPerSecond uint64
	// Remaining is the time until the sender's deadline for Phase, 0 if its timer is not running, and negative once
	// that deadline has passed. If IsDue, it is the negative time for which the grace period has run, without pauses.
	Remaining time.Duration
	// Closure is nil unless the sender has recorded that of Round.
	Closure *ClosureRecord
	Echo    Echo
}

// AnnouncesWork reports whether the notices that end phase of round should wait for the sender.
func (status Status) AnnouncesWork(round uint64, phase protocol.Phase) bool {
	return status.IsBusyIn(round, phase) || phase == protocol.PhaseCheckIn && status.HasWaitingWorkstations
}

// IsBusyIn reports whether the sender has work in phase of round.
func (status Status) IsBusyIn(round uint64, phase protocol.Phase) bool {
	return status.Round == round && status.Phase == phase && status.IsBusy
}

// IsDrained reports whether the sender has nothing more to deliver in phase of round. It may withdraw that.
func (status Status) IsDrained(round uint64, phase protocol.Phase) bool {
	return status.Round == round && status.Phase == phase && status.IsDue && !status.IsBusy
}

// HasExpired reports whether the sender's own timer has ended.
func (status Status) HasExpired() bool { return status.IsDue || status.Remaining < 0 }

type record struct {
	status     Status
	receivedAt time.Time
	// closure is the last Status.Closure that was not nil, because heartbeats may be reordered.
	closure *ClosureRecord
	// echoedAt is when the last heartbeat with Echo.IsHeard arrived.
	echoedAt time.Time
	// rejectedAt is when the peer last refused this process's key.
	rejectedAt time.Time
	// servedAt is when the last heartbeat without IsOutOfService arrived, and excusedTime that of the table then.
	servedAt    time.Time
	excusedTime time.Duration
}

// Table holds the latest status of each peer.
type Table struct {
	host          host.Host
	self          identity.PublicKey
	timeoutFactor host.TimeoutFactor
	records       map[identity.PublicKey]record
	createdAt     time.Time
	// excusedTime is the sum of the arguments of ExcuseSilence.
	excusedTime time.Duration
}

// NewTable returns an empty table for the validator with key self.
func NewTable(host host.Host, self identity.PublicKey, timeoutFactor host.TimeoutFactor) *Table {
	return &Table{
		host: host, self: self, timeoutFactor: timeoutFactor, records: map[identity.PublicKey]record{},
		createdAt: host.Now(),
	}
}

// Record stores a heartbeat from peer.
func (table *Table) Record(peer identity.PublicKey, status Status) {
	now := table.host.Now()
	updated := table.records[peer]
	if status.Echo.IsHeard {
		updated.echoedAt = now
	}
	if !status.IsOutOfService {
		updated.servedAt = now
		updated.excusedTime = table.excusedTime
	}
	// A peer sends its initial status before it has heard this process, and its reply to that of this process may
	// arrive first.
	status.Echo.IsHeard = now.Sub(updated.echoedAt) < table.timeoutFactor.Scale(reorderWindow)
	updated.status = status
	updated.closure = cmp.Or(status.Closure, updated.closure)
	updated.receivedAt = now
	table.records[peer] = updated
}

// ExcuseSilence excludes duration, in which this process may have missed any heartbeat, from the silence of all peers.
func (table *Table) ExcuseSilence(duration time.Duration) { table.excusedTime += duration }

// GetLastService returns when peer was last heard in service, or zero, and its silence since then or since the start
// of this process.
func (table *Table) GetLastService(peer identity.PublicKey, now time.Time) (servedAt time.Time, silence time.Duration) {
	if peer == table.self {
		return now, 0
	}
	last := table.records[peer]
	return last.servedAt, now.Sub(cmp.Or(last.servedAt, table.createdAt)) - (table.excusedTime - last.excusedTime)
}

// Forget drops the status of peer.
func (table *Table) Forget(peer identity.PublicKey) { delete(table.records, peer) }

// GetStatus returns the latest status of peer, or the zero value.
func (table *Table) GetStatus(peer identity.PublicKey) Status { return table.records[peer].status }

// GetContactTimeout returns ContactTimeout times the timeout factor.
func (table *Table) GetContactTimeout() time.Duration {
	return table.timeoutFactor.Scale(ContactTimeout)
}

// IsConnected reports whether peer is this validator or was heard from within ContactTimeout.
func (table *Table) IsConnected(peer identity.PublicKey) bool {
	return table.IsConnectedAt(peer, table.host.Now())
}

// IsConnectedAt is IsConnected for a loop over all peers, which reads the clock once. now is the current time.
func (table *Table) IsConnectedAt(peer identity.PublicKey, now time.Time) bool {
	return peer == table.self || now.Sub(table.records[peer].receivedAt) < table.GetContactTimeout()
}

// HasQuorum reports whether a quorum of committee is connected.
func (table *Table) HasQuorum(committee *identity.Committee) bool {
	return table.HasQuorumWithin(committee, ContactTimeout)
}

// HasRecentQuorum is HasQuorum without the peers whose heartbeat is overdue.
func (table *Table) HasRecentQuorum(committee *identity.Committee) bool {
	return table.HasQuorumWithin(committee, OverdueTimeout)
}

// HasQuorumWithin reports whether a quorum of committee was heard from within timeout times the timeout factor.
func (table *Table) HasQuorumWithin(committee *identity.Committee, timeout time.Duration) bool {
	return table.hasQuorumSince(committee, timeout, func(peer record) time.Time { return peer.receivedAt })
}

func (table *Table) hasQuorumSince(
	committee *identity.Committee, timeout time.Duration, getTime func(record) time.Time,
) bool {
	since := table.host.Now().Add(-table.ScaleTimeout(timeout))
	count := 0
	for _, key := range committee.Keys {
		if key == table.self || getTime(table.records[key]).After(since) {
			count++
		}
	}
	return count >= committee.GetQuorum()
}

// ScaleTimeout returns timeout times the timeout factor.
func (table *Table) ScaleTimeout(timeout time.Duration) time.Duration {
	return table.timeoutFactor.Scale(timeout)
}

// IsConfirmed reports whether the last heartbeats of f+1 validators, and so that of an honest one, satisfy isClaimed.
func (table *Table) IsConfirmed(committee *identity.Committee, isClaimed func(Status) bool) bool {
	count := 0
	for _, key := range committee.Keys {
		if isClaimed(table.records[key].status) {
			count++
		}
	}
	return count >= committee.GetThreshold()
}

// IsAnyBusy reports whether one of gateways has announced work in progress for phase of round.
func (table *Table) IsAnyBusy(gateways []identity.PublicKey, round uint64, phase protocol.Phase) bool {
	now := table.host.Now()
	return slices.ContainsFunc(gateways, func(key identity.PublicKey) bool {
		peer := table.records[key]
		return peer.status.AnnouncesWork(round, phase) &&
			now.Sub(peer.receivedAt) < table.timeoutFactor.Scale(busyTimeout)
	})
}

// IsWorkWidespread reports whether f+1 validators, and so an honest one, are busy in phase of round.
func (table *Table) IsWorkWidespread(committee *identity.Committee, round uint64, phase protocol.Phase) bool {
	return table.IsConfirmed(committee, func(status Status) bool { return status.IsBusyIn(round, phase) })
}
