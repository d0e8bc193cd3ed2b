package light

import (
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/relay"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// roles is what the process does in one round.
type roles struct {
	light   *Node
	self    identity.GatewayIndex
	opening *answer
	// study is that of the round. The opening is the public one if the hospital has not joined it.
	study membership.StudyID
	// view has applied the first eventCount events.
	view       *round.HospitalView
	eventCount uint64
	audit      eventAudit
	relays     *relay.Sender
	// timer, outbox and gateway serve view.Phase. They are nil in PhaseRecovery, and until the roster has arrived.
	timer   *timer
	outbox  *outbox
	gateway *gateway.Gateway
}

func (roles *roles) applyEvents() {
	roles.discardDeniedEvents()
	view := roles.view
	for {
		event := roles.light.follower.findEvent(view.Domain.Round, roles.eventCount)
		if event == nil {
			break
		}
		view.ApplyEvent(*event)
		roles.eventCount++
		roles.audit.digests = append(roles.audit.digests, hashEvent(event))
	}
	if roles.gateway != nil && roles.timer.phase != view.Phase {
		roles.closeGateway()
	}
}

func (roles *roles) closeGateway() {
	if roles.gateway != nil {
		roles.gateway.Close()
	}
	roles.timer = nil
	roles.outbox = nil
	roles.gateway = nil
}

func (roles *roles) update() {
	view := roles.view
	if view.Opening.IsPublic {
		return
	}
	if view.Phase == protocol.PhaseSubmit && view.Roster == nil {
		fetched := roles.light.reader.readRoster(view.Opening)
		if fetched == nil {
			return
		}
		view.SetRoster(fetched.value.(*round.Roster))
		roles.light.rollback.recordRoster(fetched.Proof)
	}
	if view.Phase == protocol.PhaseRecovery {
		return
	}
	if roles.gateway == nil {
		roles.openGateway()
	}
	roles.completeHead()
	roles.timer.update()
	roles.gateway.Update()
	roles.outbox.update()
	_, deadline := roles.timer.GetWindow()
	if remaining := deadline.Sub(roles.light.Host.Now()); remaining > 0 {
		roles.light.updates.Request(remaining)
	}
}

func (roles *roles) openGateway() {
	light := roles.light
	view := roles.view
	roles.timer = &timer{
		host: light.Host, peers: light.peers, context: view.Context, phase: view.Phase,
		view: view, bounds: view.GetDrainBounds().WithSplitCount(view.Roster.GetSplitCount()),
	}
	if !light.hasOpenedGateway {
		roles.timer.resumption.RecordRestart(light.Host.Now())
	}
	light.hasOpenedGateway = true
	roles.outbox = &outbox{config: &light.Config, peers: light.peers, view: view, self: roles.self}
	roles.gateway = gateway.New(gateway.Config{
		Host:              light.Host,
		Ledger:            roles.outbox,
		Progress:          view,
		Timer:             roles.timer,
		Relays:            roles.relays,
		Peers:             light.peers,
		RequestUpdate:     light.updates.Request,
		TimeoutFactor:     light.TimeoutFactor,
		RunClock:          light.RunClock,
		Spool:             light.Spool,
		UpdateMemoryBytes: core.ComputeUpdateMemoryBytes(view.Context, roles.self, light.WorkingSetBytes),
		Round:             view.Context,
		Phase:             view.Phase,
		Roster:            view.Roster,
		Index:             roles.self,
		Hospital:          view.Hospital,
	})
}

// completeHead gives the head of the own chain its certificate. That of an earlier process comes from a validator.
func (roles *roles) completeHead() {
	head := roles.view.GetHead(roles.self, roles.view.Hospital)
	if head == nil || head.Certificate != nil {
		return
	}
	head.Certificate = roles.outbox.findBatch(head.Digest)
	if head.Certificate != nil {
		return
	}
	if fetched := roles.light.reader.readHead(roles.view.Domain, head.Digest); fetched != nil {
		head.Certificate = fetched.Head
	}
}
