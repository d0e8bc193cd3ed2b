package light

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// HandleMessage applies a message from the validator with key from.
func (light *Node) HandleMessage(from identity.PublicKey, message wire.Message) {
	if _, isPeer := light.access.Peers[from]; !isPeer {
		return
	}
	_, err := light.messageTypes.DecodeMessage(&message)
	if err == nil {
		err = light.routeMessage(from, message)
	}
	if err != nil {
		light.Logger.Debug("invalid message", "from", from, "kind", message.Kind, "error", err)
	}
}

func (light *Node) routeMessage(from identity.PublicKey, message wire.Message) error {
	if from == light.memberPeer {
		light.downloads.local.handleMessage(from, message)
		return nil
	}
	switch message.Kind {
	case wire.KindDecline: // It is for the network.
	case wire.KindPeerStatus:
		light.recordPeerStatus(from, *wire.GetHeader[peers.Status](message))
	case wire.KindEvents:
		light.recordEvents(from, wire.GetHeader[round.EventReport](message))
	case wire.KindParticipationReport:
		light.history.handleReport(light.context.Committee, from, wire.GetHeader[statistics.Report](message))
	case wire.KindTaskTimeReport:
		light.studies.clock.HandleReport(from, wire.GetHeader[core.TaskTimeReport](message))
	case wire.KindQueryAnswer:
		light.trust.handleAnswer(from, wire.GetHeader[protocol.QueryAnswer](message))
		light.rollback.handleAnswer(from, wire.GetHeader[protocol.QueryAnswer](message))
		light.lostEpoch.handleAnswer(from, wire.GetHeader[protocol.QueryAnswer](message))
		light.reader.handleAnswer(from, wire.GetHeader[protocol.QueryAnswer](message), message.Body)
	case wire.KindArtifact:
		light.downloads.HandleAnswer(from, wire.GetHeader[artifact.Answer](message), message.Body)
	default:
		return light.routeToGateway(from, message)
	}
	return nil
}

func (light *Node) routeToGateway(from identity.PublicKey, message wire.Message) error {
	roles := light.roles
	index := light.context.Committee.FindIndex(from)
	if roles == nil || index < 0 {
		return nil
	}
	validator := identity.ValidatorIndex(index)
	switch message.Kind {
	case wire.KindFragmentReport:
		roles.relays.HandleReport(validator, wire.GetHeader[protocol.FragmentReport](message))
		return nil
	case wire.KindAcknowledgement:
		roles.relays.HandleReply(validator, wire.GetHeader[protocol.DeliveryReply](message))
	}
	if roles.gateway == nil {
		return nil
	}
	switch message.Kind {
	case wire.KindAcknowledgement:
		return roles.gateway.HandleReply(validator, wire.GetHeader[protocol.DeliveryReply](message))
	case wire.KindReservationReport:
		roles.gateway.HandleReservationReport(validator, wire.GetHeader[protocol.ReservationReport](message))
	case wire.KindShardResponse:
		roles.gateway.HandleShardResponse(validator, wire.GetHeader[protocol.ShardReference](message), message.Body)
	case ledger.KindPayloadRequest:
		roles.outbox.handleRequest(from, wire.GetHeader[consensus.Envelope[[]ledger.Locator]](message).Value)
	default:
		return fmt.Errorf("message kind %d is not for a light gateway", message.Kind)
	}
	return nil
}

// recordEvents requests an update only for the report that confirms an event, and not for those of all n validators.
func (light *Node) recordEvents(from identity.PublicKey, report *round.EventReport) {
	next := light.getLedgerPosition()
	if report.Round > next.round {
		next = ledgerPosition{round: report.Round}
	}
	wasConfirmed := light.follower.findEvent(next.round, next.eventCount) != nil
	light.follower.recordReport(from, report)
	if light.roles != nil {
		light.roles.auditReport(from, report)
	}
	if !wasConfirmed && light.follower.findEvent(next.round, next.eventCount) != nil {
		light.updates.Request(0)
	}
}

// recordPeerStatus likewise requests no update for a round or a deadline that f+1 others have already stated.
func (light *Node) recordPeerStatus(from identity.PublicKey, status peers.Status) {
	previous := light.peers.GetStatus(from)
	wasConnected := light.peers.IsConnected(from)
	light.peers.Record(from, status)
	if light.roles != nil {
		light.roles.auditStatus(from, status)
	}
	if !wasConnected {
		light.sendStatus(from, light.getPeerStatus())
	}
	isNewRound := status.Round > light.claimedRound && light.follower.getClaimedRound() > light.claimedRound
	isNewDeadline := light.roles != nil && light.roles.timer != nil && light.roles.timer.isAdvancedBy(status)
	if !wasConnected || status.Echo.IsHeard != previous.Echo.IsHeard || isNewRound || isNewDeadline {
		light.updates.Request(0)
	}
}

// HandlePeerConnected sends the initial status to a validator that has just been connected.
func (light *Node) HandlePeerConnected(key identity.PublicKey) {
	if key == light.memberPeer {
		light.downloads.local.sentAt = time.Time{}
		light.updates.Request(0)
		return
	}
	light.sendStatus(key, light.getPeerStatus())
}

// HandlePeerVersion records the protocol version with which a validator has answered a dial.
func (light *Node) HandlePeerVersion(key identity.PublicKey, version int) {
	if key != light.memberPeer {
		light.history.peerVersions[key] = version
	}
}

func (light *Node) getPeerStatus() peers.Status {
	status := peers.Status{Epoch: light.trust.verifier.GetEpoch()}
	status.Round, status.Phase = light.getPosition()
	status.HasWaitingWorkstations = light.sessions.HasWaitingWorkstations(light.peers.GetContactTimeout())
	status.AwaitedStudies = light.sessions.AwaitedStudies
	status.IsOutOfService = light.describeUnreadiness() != "" || !light.peers.IsHeardByQuorum(light.context.Committee)
	if roles := light.roles; roles != nil {
		status.Height = roles.eventCount
		status.IsBusy = roles.gateway != nil && roles.gateway.IsBusy()
		status.IsDue = roles.gateway != nil && !roles.timer.dueAt.IsZero()
	}
	return status
}

func (light *Node) sendHeartbeats() {
	var deadline time.Time
	status := light.getPeerStatus()
	if status.IsBusy {
		_, deadline = light.roles.timer.GetWindow()
	}
	isDue := light.heartbeats.Advance(light.Host.Now(), deadline, status, light.TimeoutFactor)
	if isDue {
		for _, validator := range light.validators {
			light.sendStatus(validator.Key, status)
		}
	}
}

func (light *Node) sendStatus(to identity.PublicKey, status peers.Status) {
	status.Echo.IsHeard = light.peers.IsConnected(to)
	light.Host.Send(to, wire.NewMessage(wire.KindPeerStatus, status))
}
