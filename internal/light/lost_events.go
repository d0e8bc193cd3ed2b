package light

import (
	"maps"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Validators that return to backups of the current round lose events that the gateway has applied. No checkpoint
// certifies those before the roster, so the gateway cannot prove the loss. It follows the round again from its first
// event, which costs only repeated check-ins if the validators have lost nothing.

// eventAudit tracks the validators that deny an applied event of the round.
type eventAudit struct {
	enrollment *round.Enrollment
	// digests holds the hash of each applied event, by its index in the round.
	digests []wire.Digest
	denying map[identity.PublicKey]bool
	// hasDiscardedEvents is set once the gateway has returned to the first event.
	hasDiscardedEvents bool
}

func newEventAudit(first *round.Event) eventAudit {
	return eventAudit{
		enrollment: first.Enrollment, digests: []wire.Digest{hashEvent(first)}, denying: map[identity.PublicKey]bool{},
	}
}

func hashEvent(event *round.Event) wire.Digest { return wire.HashBytes(wire.Encode(event)) }

// auditStatus counts a heartbeat that withdraws events of the previous one. That of a lagging validator withdraws none.
func (roles *roles) auditStatus(from identity.PublicKey, previous, status peers.Status) {
	roundNumber := roles.view.Domain.Round
	countEvents := func(stated peers.Status) uint64 {
		if stated.Round < roundNumber {
			return 1
		}
		return min(max(1, stated.Height), roles.eventCount)
	}
	if previous.Round == roundNumber && status.Round <= roundNumber && countEvents(status) < countEvents(previous) {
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
	maps.DeleteFunc(light.follower.reports, func(_ identity.PublicKey, stated *report) bool {
		return stated.Round == view.Domain.Round
	})
	for _, session := range light.waiting {
		if session.pending != nil && session.pending.Operation == protocol.SubmitCheckIn {
			session.pending.isForwarded = false
		}
	}
}

// refuseLostCheckIn returns nil unless the check-in of the workstation that asks for the roster may be lost. The client
// repeats it after the refusal.
func (session *Session) refuseLostCheckIn() *protocol.Response {
	roles := session.light.roles
	view := roles.view
	workstation, isWorkstation := view.Directory.FindWorkstation(session.key)
	if !roles.audit.hasDiscardedEvents || !isWorkstation || view.HasCompleted(protocol.PhaseCheckIn, workstation) {
		return nil
	}
	return protocol.Refuse(protocol.RefusalUnavailable,
		"the validators no longer state the check-in of workstation %d for round %d", workstation, view.Domain.Round)
}
