package node

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// routeRoundMessage passes a message to one of the round's roles.
func (manager *roleManager) routeRoundMessage(key identity.PublicKey, message wire.Message) error {
	manager.enterPhase()
	roles := manager.roles
	from, isMember := manager.state.FindGateway(key)
	if roles == nil || !isMember {
		return nil
	}
	switch message.Kind {
	case wire.KindCheckInDelivery:
		return decodeAndHandle(message, func(delivery *protocol.CheckInDelivery) error {
			return roles.custodian.HandleCheckIns(from, delivery)
		})
	case wire.KindShardDelivery:
		return decodeAndHandle(message, func(delivery *protocol.ShardDelivery) error {
			return roles.custodian.HandleShard(from, delivery, message.Body)
		})
	case wire.KindCheckInProbe, wire.KindShardProbe:
		return decodeAndApply(message, func(probe *protocol.DeliveryProbe) { roles.custodian.HandleProbe(from, probe) })
	case wire.KindShardRequest:
		return decodeAndApply(message, func(request *protocol.ShardReference) {
			roles.custodian.HandleShardRequest(from, request)
		})
	}
	if from.IsStandby() {
		return nil
	}
	return manager.routeValidatorMessage(key, from.GetHospital().GetValidator(), message)
}

// routeValidatorMessage passes on a message of the round that only a validator sends.
func (manager *roleManager) routeValidatorMessage(
	key identity.PublicKey, from identity.ValidatorIndex, message wire.Message,
) error {
	roles := manager.roles
	switch message.Kind {
	case wire.KindAcknowledgement:
		if roles.gateway == nil {
			return nil
		}
		return decodeAndHandle(message, func(reply *protocol.DeliveryReply) error {
			return roles.gateway.HandleReply(from, reply)
		})
	case wire.KindShardResponse:
		return decodeAndApply(message, func(response *protocol.ShardReference) {
			if roles.aggregator != nil {
				roles.aggregator.HandleShardResponse(from, response, message.Body)
			}
			if roles.gateway != nil {
				roles.gateway.HandleShardResponse(from, response, message.Body)
			}
		})
	case wire.KindShardSumRequest:
		return decodeAndApply(message, func(reference *protocol.ShardSumReference) {
			manager.endedSum.HandleRequest(key, reference.Round)
			if roles.aggregator != nil {
				roles.aggregator.GetSentSum().HandleRequest(key, reference.Round)
			}
		})
	case wire.KindShardSumDigest:
		return decodeAndHandle(message, func(announced *protocol.ShardSumDigest) error {
			return manager.routeToAggregator(key, announced.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				target.HandleShardSumDigest(from, announced)
				return nil
			})
		})
	case wire.KindShardSum:
		return decodeAndHandle(message, func(reference *protocol.ShardSumReference) error {
			return manager.routeToAggregator(key, reference.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				return target.HandleShardSum(from, reference.BatchCount, message.Body)
			})
		})
	case wire.KindPairSeeds:
		return decodeAndHandle(message, func(announcement *protocol.PairSeeds) error {
			return manager.routeToAggregator(key, announcement.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				return target.HandlePairSeeds(from, announcement)
			})
		})
	case wire.KindStripeDigest, wire.KindStripe:
		return decodeAndHandle(message, func(reference *protocol.StripeReference) error {
			return manager.routeToAggregator(key, reference.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				return target.HandleStripe(from, reference, message)
			})
		})
	default:
		return fmt.Errorf("message kind %d is unknown", message.Kind)
	}
}

// routeToAggregator calls handle with the aggregator of roundNumber, which may have ended, and the index of key in it.
func (manager *roleManager) routeToAggregator(
	key identity.PublicKey, roundNumber uint64, handle func(*aggregator.Aggregator, identity.ValidatorIndex) error,
) error {
	for _, target := range []*aggregator.Aggregator{manager.roles.aggregator, manager.finishing} {
		if target != nil && target.State.Domain.Round == roundNumber {
			if from := target.State.Committee.FindIndex(key); from >= 0 {
				return handle(target, identity.ValidatorIndex(from))
			}
		}
	}
	return nil
}

func (manager *roleManager) handleValidPayload(payload *protocol.Payload) {
	if payload.Kind == protocol.PayloadRecovery && manager.roles != nil {
		manager.roles.aggregator.HandlePendingRecovery(payload)
	}
}
