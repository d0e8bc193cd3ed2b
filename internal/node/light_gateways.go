package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// kindsFromLightGateway lists what a light gateway may send. It can therefore neither vote nor supply data.
var kindsFromLightGateway = []wire.Kind{
	wire.KindPeerStatus, wire.KindQuery, wire.KindArtifactRequest, ledger.KindPayloads, ledger.KindInventory,
	wire.KindCheckInDelivery, wire.KindCheckInProbe, wire.KindShardDelivery, wire.KindShardProbe,
	wire.KindShardRequest, wire.KindParticipationRequest, wire.KindPiece, wire.KindFragment, wire.KindDecline,
	wire.KindTaskTimeRequest, wire.KindReservation,
}

// lightSchedule decides which light gateways get a heartbeat. Each gets one in every peers.IdleInterval, when the phase
// or its timer changes state, and when its own hospital has a new event. Other blocks cost it nothing.
type lightSchedule struct {
	position lightPosition
	height   uint64
	// eventCounts holds, for each gateway, the number of events at its last heartbeat.
	eventCounts map[identity.PublicKey]int
	// hasResent marks the gateways whose events were resent at position, which bounds the cost of a faulty one.
	hasResent map[identity.PublicKey]bool
}

type lightPosition struct {
	intervalStart    int64
	round            uint64
	phase            protocol.Phase
	isRunning, isDue bool
}

// selectRecipients returns those of keys that must be sent status now.
func (schedule *lightSchedule) selectRecipients(
	keys []identity.PublicKey, state *round.State, status peers.Status, intervalStart time.Time,
) (recipients []identity.PublicKey) {
	position := lightPosition{intervalStart.UnixNano(), status.Round, status.Phase, status.Remaining != 0, status.IsDue}
	if position != schedule.position {
		schedule.eventCounts = map[identity.PublicKey]int{}
		clear(schedule.hasResent)
	} else if schedule.height == state.Height {
		return nil
	}
	schedule.position = position
	schedule.height = state.Height
	for _, key := range keys {
		gateway, _ := state.FindGateway(key)
		if count := len(state.ListEvents(gateway.GetHospital())); count != schedule.eventCounts[key] {
			schedule.eventCounts[key] = count
			recipients = append(recipients, key)
		}
	}
	return recipients
}

func (sender *heartbeatSender) sendLightHeartbeats(status peers.Status) {
	now := sender.Host.Now()
	intervalStart := now.Truncate(sender.TimeoutFactor.Scale(peers.IdleInterval))
	previousPosition := sender.lightHeartbeats.position
	recipients := sender.lightHeartbeats.selectRecipients(sender.access.lightKeys, sender.state, status, intervalStart)
	if sender.lightHeartbeats.position != previousPosition {
		sender.sendStatus(sender.access.ReplacedKeys...)
	}
	// A light gateway dials and sends its status first, so nothing is queued for one that is down.
	sender.sendStatus(slices.DeleteFunc(recipients, func(key identity.PublicKey) bool {
		return !sender.peers.IsConnectedAt(key, now)
	})...)
}

// sendEvents sends the light gateway with key the events that it lacks according to its heartbeat, status.
func (sender *heartbeatSender) sendEvents(key identity.PublicKey, status peers.Status) {
	state := sender.state
	// The blocks of an earlier protocol version make no events.
	if !sender.access.IsLightPeer(key) || status.Round > state.Domain.Round || state.IsMigrating() {
		return
	}
	gateway, _ := state.FindGateway(key)
	events := state.ListEvents(gateway.GetHospital())
	report := round.EventReport{Round: state.Domain.Round}
	if status.Round == report.Round {
		report.Start = status.Height
	}
	if report.Start < uint64(len(events)) {
		report.Events = events[report.Start:]
		sender.Host.Send(key, wire.NewMessage(wire.KindEvents, report))
	}
}

// resendDiscardedEvents answers a light gateway whose heartbeat, status, states only the first event of the round. It
// may have discarded the others, and serves no roster until it has them again.
func (sender *heartbeatSender) resendDiscardedEvents(key identity.PublicKey, status peers.Status) {
	state, schedule := sender.state, &sender.lightHeartbeats
	if status.Round != state.Domain.Round || status.Height != 1 || schedule.hasResent[key] {
		return
	}
	if gateway, _ := state.FindGateway(key); len(state.ListEvents(gateway.GetHospital())) <= 1 {
		return
	}
	if schedule.hasResent == nil {
		schedule.hasResent = map[identity.PublicKey]bool{}
	}
	schedule.hasResent[key] = true
	sender.sendStatus(key)
}

// forgetRemovedGateways bounds the memory that a hospital can fill by enrolling a new key in each round.
func (node *Node) forgetRemovedGateways(previous *validatorAccess) {
	if previous == nil {
		return
	}
	for _, key := range slices.Concat(previous.lightKeys, previous.ReplacedKeys) {
		_, isPeer := node.access.Peers[key]
		if !isPeer || node.access.IsReplacedGateway(key) && !previous.IsReplacedGateway(key) {
			node.peers.Forget(key)
			node.ledger.ForgetPeer(key)
			node.queries.forgetGateway(key)
		}
	}
}

// getStandbyHealth returns nil if hospital has no standby, or if this node has no connection to standbys.
func (node *Node) getStandbyHealth(hospital *membership.Hospital) *protocol.StandbyHealth {
	key := hospital.Standby.Key
	if !node.access.IsLightPeer(key) {
		return nil
	}
	return &protocol.StandbyHealth{IsConnected: node.peers.IsConnected(key), Round: node.peers.GetStatus(key).Round}
}
