package light

import (
	"maps"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Validators that return to backups of the current round lose events that the gateway has applied. No checkpoint
// certifies those before the roster, so the gateway cannot prove the loss. It follows the round again from its first
// event, which costs only repeated check-ins if the validators have lost nothing.

// reorderWindow is for how long after a heartbeat one with fewer events counts as reordered. A validator that has lost
// the events denies them again in its next heartbeat.
const reorderWindow = peers.BusyInterval / 2

// eventAudit tracks the validators that deny an applied event of the round.
type eventAudit struct {
	enrollment *round.Enrollment
	// digests holds the hash of each applied event, by its index in the round.
	digests []wire.Digest
	denying map[identity.PublicKey]bool
	claims  map[identity.PublicKey]eventClaim
	// hasDiscardedEvents is set once the gateway has returned to the first event.
	hasDiscardedEvents bool
}

// eventClaim is the largest event count in a validator's heartbeats of the round, and when it first arrived.
type eventClaim struct {
	eventCount uint64
	receivedAt time.Time
}

func (light *Node) newEventAudit(view *round.HospitalView, first *round.Event) eventAudit {
	claims := map[identity.PublicKey]eventClaim{}
	for _, key := range view.Committee.Keys {
		if status := light.peers.GetStatus(key); status.Round == view.Domain.Round {
			claims[key] = eventClaim{status.Height, light.Host.Now()}
		}
	}
	return eventAudit{
		enrollment: first.Enrollment, digests: []wire.Digest{hashEvent(first)}, denying: map[identity.PublicKey]bool{},
		claims: claims,
	}
}

func hashEvent(event *round.Event) wire.Digest { return wire.HashBytes(wire.Encode(event)) }

// auditStatus counts a heartbeat that withdraws events of an earlier one. That of a lagging validator withdraws none.
func (roles *roles) auditStatus(from identity.PublicKey, status peers.Status) {
	now := roles.light.Host.Now()
	eventCount := max(1, status.Height)
	if status.Round < roles.view.Domain.Round {
		eventCount = 1
	}
	switch claim := roles.audit.claims[from]; {
	case status.Round > roles.view.Domain.Round:
	case eventCount > claim.eventCount:
		roles.audit.claims[from] = eventClaim{eventCount, now}
	case eventCount < min(claim.eventCount, roles.eventCount) &&
		now.Sub(claim.receivedAt) >= roles.light.TimeoutFactor.Scale(reorderWindow):
		roles.recordDenial(from)
	}
}

// auditReport counts a report that contradicts an applied event. A validator sends all events on each new connection.
func (roles *roles) auditReport(from identity.PublicKey, report *round.EventReport) {
	if report.Round != roles.view.Domain.Round || report.Start >= roles.eventCount || roles.view.Roster != nil {
		return
	}
	applied := roles.audit.digests[report.Start:]
	for index := range min(len(applied), len(report.Events)) {
		if hashEvent(&report.Events[index]) != applied[index] {
			roles.recordDenial(from)
			return
		}
	}
}

func (roles *roles) recordDenial(from identity.PublicKey) {
	if roles.view.Committee.FindIndex(from) >= 0 && !roles.audit.denying[from] {
		roles.audit.denying[from] = true
		roles.light.updates.Request(0)
	}
}

// discardDeniedEvents returns to the first event once f+1 validators deny a later one. The loss of a verified roster is
// for rollbackDetector.
func (roles *roles) discardDeniedEvents() {
	light, view := roles.light, roles.view
	if len(roles.audit.denying) < view.Committee.GetThreshold() || view.Roster != nil {
		return
	}
	light.Logger.Warn("validators no longer state finalized check-ins, so the workstations repeat theirs",
		"round", view.Domain.Round)
	roles.closeGateway()
	roles.view = round.NewHospitalView(view.Opening, view.Hospital, roles.audit.enrollment)
	roles.eventCount = 1
	roles.audit.digests = roles.audit.digests[:1]
	roles.audit.hasDiscardedEvents = true
	clear(roles.audit.denying)
	clear(roles.audit.claims)
	light.heartbeats = peers.Schedule{} // The heartbeat of this update makes the validators resend their events.
	maps.DeleteFunc(light.follower.reports, func(_ identity.PublicKey, stated *report) bool {
		return stated.Round == view.Domain.Round
	})
	for request := range light.sessions.IterateRequests {
		if request.Operation == protocol.SubmitCheckIn {
			request.IsForwarded = false
		}
	}
}

// refuseLostCheckIn refuses the request for the roster if the workstation's check-in may be lost. The client
// repeats it after the refusal.
func (source readerSource) refuseLostCheckIn() {
	roles := source.light.roles
	view := roles.view
	workstation, isWorkstation := view.Directory.FindWorkstation(source.request.Key)
	if roles.audit.hasDiscardedEvents && isWorkstation && !view.HasCompleted(protocol.PhaseCheckIn, workstation) {
		source.request.Refuse(protocol.RefusalUnavailable,
			"the validators no longer state the check-in of workstation %d for round %d",
			workstation, view.Domain.Round)
	}
}
