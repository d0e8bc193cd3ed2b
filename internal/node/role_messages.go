package node

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// routeRoundMessage passes a message to one of the round's roles.
func (manager *roleManager) routeRoundMessage(key identity.PublicKey, message wire.Message) error {
	manager.enterPhase()
	roles := manager.roles
	from, isGateway := manager.state.FindGateway(key)
	if roles == nil || !isGateway {
		return nil
	}
	switch message.Kind {
	case wire.KindCheckInDelivery:
		return roles.custodian.HandleCheckIns(from, wire.GetHeader[protocol.CheckInDelivery](message))
	case wire.KindShardDelivery:
		delivery := wire.GetHeader[protocol.ShardDelivery](message)
		// The custodian defers or drops a delivery for another phase.
		isCurrent := delivery.Round == manager.state.Domain.Round && manager.state.Roster != nil
		if len(delivery.FragmentDigests) > 0 && isCurrent {
			return roles.assembler.HandleAnnouncement(from, delivery)
		}
		return roles.custodian.HandleShard(from, delivery, message.Body)
	case wire.KindPiece:
		return roles.forwarder.HandlePiece(from, wire.GetHeader[protocol.Piece](message), message.Body)
	case wire.KindFragment:
		roles.assembler.HandleFragment(wire.GetHeader[protocol.Fragment](message), message.Body)
	case wire.KindCheckInProbe, wire.KindShardProbe:
		probe := wire.GetHeader[protocol.DeliveryProbe](message)
		if message.Kind == wire.KindShardProbe && roles.aggregator.IsDeferringShards() &&
			manager.state.GetVerdict(probe.Subject) == round.VerdictAccepted {
			return nil
		}
		isAnswered := roles.assembler.HandleProbe(from, probe)
		if !isAnswered {
			roles.custodian.HandleProbe(from, probe)
		}
	case wire.KindReservation:
		// Before the deadline, a faulty gateway could prevent the failover of its workstations.
		if roles.phase == protocol.PhaseSubmit && roles.timer.IsDue() {
			roles.custodian.HandleReservation(from, wire.GetHeader[protocol.Reservation](message))
		}
	case wire.KindShardRequest:
		roles.custodian.HandleShardRequest(from, wire.GetHeader[protocol.ShardReference](message))
	case wire.KindDecline:
		roles.custodian.HandleShardDecline(from)
	default:
		if !manager.state.Committee.IsLightGateway(from) {
			return manager.routeValidatorMessage(key, from.GetHospital().GetValidator(), message)
		}
	}
	return nil
}

// routeValidatorMessage passes on a message of the round that only a validator sends.
func (manager *roleManager) routeValidatorMessage(
	key identity.PublicKey, from identity.ValidatorIndex, message wire.Message,
) error {
	roles := manager.roles
	switch message.Kind {
	case wire.KindFragmentReport:
		roles.relays.HandleReport(from, wire.GetHeader[protocol.FragmentReport](message))
	case wire.KindAcknowledgement:
		roles.relays.HandleReply(from, wire.GetHeader[protocol.DeliveryReply](message))
		if roles.gateway != nil {
			return roles.gateway.HandleReply(from, wire.GetHeader[protocol.DeliveryReply](message))
		}
	case wire.KindReservationReport:
		if roles.gateway != nil {
			roles.gateway.HandleReservationReport(from, wire.GetHeader[protocol.ReservationReport](message))
		}
	case wire.KindShardResponse:
		response := wire.GetHeader[protocol.ShardReference](message)
		roles.aggregator.HandleShardResponse(from, response, message.Body)
		if roles.gateway != nil {
			roles.gateway.HandleShardResponse(from, response, message.Body)
		}
	case wire.KindShardSumRequest:
		if request := wire.GetHeader[protocol.ShardSumReference](message); request.Round == manager.state.Domain.Round {
			roles.aggregator.HandleSumRequest(from, request.Stripes)
		}
	case wire.KindShardSumDigest:
		announced := wire.GetHeader[protocol.ShardSumDigest](message)
		if target, sender := manager.findAggregator(key, announced.Round); target != nil {
			return target.HandleShardSumDigest(sender, announced)
		}
	case wire.KindShardSum:
		reference := wire.GetHeader[protocol.ShardSumReference](message)
		if target, sender := manager.findAggregator(key, reference.Round); target != nil {
			return target.HandleShardSum(sender, reference, message.Body)
		}
	case wire.KindStripeRequest:
		request := wire.GetHeader[protocol.StripeReference](message)
		manager.endedStripes.HandleRequest(key, request)
		roles.aggregator.StripeServer.HandleRequest(key, request)
	case wire.KindStripeDigest, wire.KindStripe:
		reference := wire.GetHeader[protocol.StripeReference](message)
		if target, _ := manager.findAggregator(key, reference.Round); target != nil {
			return target.HandleStripe(key, reference, message)
		}
	default:
		return fmt.Errorf("message kind %d is unknown", message.Kind)
	}
	return nil
}

// findAggregator returns the aggregator of roundNumber, which may have ended, and the index of key in its committee.
// The aggregator is nil if this validator has none for that round, or if key is not in that committee.
func (manager *roleManager) findAggregator(
	key identity.PublicKey, roundNumber uint64,
) (*aggregator.Aggregator, identity.ValidatorIndex) {
	for _, target := range []*aggregator.Aggregator{manager.roles.aggregator, manager.finishing} {
		if target != nil && target.State.Domain.Round == roundNumber {
			if index := target.State.Committee.FindIndex(key); index >= 0 {
				return target, identity.ValidatorIndex(index)
			}
		}
	}
	return nil, 0
}

func (manager *roleManager) handleValidPayload(payload *protocol.Payload) {
	if payload.Kind == protocol.PayloadRecovery && manager.roles != nil {
		manager.roles.aggregator.HandlePendingRecovery(payload)
	}
}

func (manager *roleManager) abbreviatePayload(payload *protocol.Payload) *protocol.Payload {
	if payload.Kind != protocol.PayloadCheckIns || manager.roles == nil {
		return payload
	}
	return manager.roles.custodian.AbbreviateCertificate(payload)
}

func (manager *roleManager) expandPayload(payload *protocol.Payload) bool {
	return payload.Kind != protocol.PayloadCheckInReference ||
		manager.roles != nil && manager.roles.custodian.ExpandCertificate(payload)
}
