package node

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxDeferredCount bounds one peer's messages that wait for a later phase. Its probes recover any that are dropped.
const maxDeferredCount = 4

type deferredMessage struct {
	from    identity.PublicKey
	message wire.Message
}

// HandleMessage applies a message from the validator with key from.
func (node *Node) HandleMessage(from identity.PublicKey, message wire.Message) {
	_, isPeer := node.access.Peers[from]
	isKnownSender := isPeer || from == node.self
	if !isKnownSender || node.isKindBlocked(message.Kind) {
		return
	}
	if node.access.IsLightPeer(from) && !slices.Contains(kindsFromLightGateway, message.Kind) {
		return
	}
	// The transport has decoded a peer's message already, so this decodes only the validator's messages to itself.
	_, err := MessageTypes.DecodeMessage(&message)
	if err == nil {
		err = node.routeMessage(from, message)
	}
	switch {
	case errors.Is(err, custody.ErrEarly):
		node.deferMessage(from, message)
	case err != nil:
		node.Logger.Debug("invalid message", "from", from, "kind", message.Kind, "error", err)
	}
}

func (node *Node) deferMessage(from identity.PublicKey, message wire.Message) {
	count := 0
	headerBytes := len(message.Header)
	for _, deferred := range node.deferred {
		if deferred.from == from {
			count++
			headerBytes += len(deferred.message.Header)
		}
	}
	isShardSize := len(message.Body) <= 4*node.state.Layout.GetShardLength()
	if count < maxDeferredCount && headerBytes <= protocol.MaxPayloadBodyBytes && isShardSize {
		node.deferred = append(node.deferred, deferredMessage{from, message})
	}
}

func (node *Node) handleDeferredMessages() {
	messages := node.deferred
	node.deferred = nil
	for _, deferred := range messages {
		node.HandleMessage(deferred.from, deferred.message)
	}
}

// decodeAndHandle passes handle the header of message as a T.
func decodeAndHandle[T any](message wire.Message, handle func(*T) error) error {
	header, err := wire.DecodeHeader[T](message)
	if err != nil {
		return err
	}
	return handle(header)
}

// decodeAndApply is decodeAndHandle for a handler that accepts every header.
func decodeAndApply[T any](message wire.Message, apply func(*T)) error {
	return decodeAndHandle(message, func(header *T) error {
		apply(header)
		return nil
	})
}

func (node *Node) routeMessage(from identity.PublicKey, message wire.Message) error {
	if node.isUnanswerable(message.Kind) {
		return nil
	}
	if message.Kind.IsLedger() {
		err := node.ledger.HandleMessage(from, message)
		if node.roles == nil {
			node.requestUpdate(0)
		}
		return err
	}
	switch message.Kind {
	case wire.KindDecline:
		return nil // It is for the network.
	case wire.KindPeerStatus:
		return decodeAndApply(message, func(status *peers.Status) { node.recordPeerStatus(from, *status) })
	case wire.KindQuery, wire.KindArtifactQuery:
		return decodeAndHandle(message, func(query *protocol.Query) error {
			return node.queries.handleQuery(from, message, query)
		})
	case wire.KindCheckpointSignature:
		return decodeAndApply(message, func(signature *checkpoint.Signature) {
			node.certifier.HandleSignature(from, signature)
		})
	case wire.KindCheckpoint:
		return decodeAndHandle(message, func(text *string) error {
			return node.certifier.HandleCheckpoint(from, *text)
		})
	case wire.KindSnapshotRequest:
		return decodeAndApply(message, func(request *catchup.SnapshotRequest) {
			node.catchup.HandleSnapshotRequest(from, message, request)
		})
	case wire.KindSnapshot:
		return decodeAndApply(message, func(header *catchup.SnapshotHeader) {
			node.catchup.HandleSnapshot(from, header, message.Body)
		})
	case wire.KindHistoryRequest:
		return decodeAndApply(message, func(request *catchup.HistoryRequest) {
			node.catchup.HandleHistoryRequest(from, message, request)
		})
	case wire.KindHistory:
		return decodeAndApply(message, func(history *catchup.History) { node.catchup.HandleHistory(from, history) })
	case wire.KindEntriesRequest:
		return decodeAndApply(message, func(request *catchup.EntriesRequest) {
			node.catchup.HandleEntriesRequest(from, message, request)
		})
	case wire.KindEntries:
		return decodeAndApply(message, func(excerpt *logstore.Excerpt) { node.catchup.HandleEntries(from, excerpt) })
	case wire.KindArtifactRequest:
		return decodeAndApply(message, func(digest *wire.Digest) {
			node.catchup.HandleArtifactRequest(from, message, *digest)
		})
	case wire.KindArtifact:
		return decodeAndApply(message, func(digest *wire.Digest) {
			node.catchup.HandleArtifact(from, *digest, message.Body)
		})
	default:
		return node.routeRoundMessage(from, message)
	}
}

func (node *Node) recordPeerStatus(from identity.PublicKey, status peers.Status) {
	previous := node.peers.GetStatus(from)
	wasConnected := node.peers.IsConnected(from)
	node.peers.Record(from, status)
	if !wasConnected {
		node.sendStatus(from) // The peer is not ready until it knows that it is heard.
	}
	if !node.access.IsLightPeer(from) {
		node.ledger.NotePeer(from, status.Epoch, status.Height)
	}
	if status.IsDue != previous.IsDue || status.IsBusy != previous.IsBusy {
		node.requestUpdate(0)
	}
}

// routeRoundMessage passes a message to one of the round's roles.
func (node *Node) routeRoundMessage(key identity.PublicKey, message wire.Message) error {
	node.enterPhase()
	roles := node.roles
	from, isMember := node.state.FindGateway(key)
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
	return node.routeValidatorMessage(key, from.GetHospital().GetValidator(), message)
}

// routeValidatorMessage passes on a message of the round that only a validator sends.
func (node *Node) routeValidatorMessage(
	key identity.PublicKey, from identity.ValidatorIndex, message wire.Message,
) error {
	roles := node.roles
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
			node.endedSum.HandleRequest(key, reference.Round)
			if roles.aggregator != nil {
				roles.aggregator.GetSentSum().HandleRequest(key, reference.Round)
			}
		})
	case wire.KindShardSumDigest:
		return decodeAndHandle(message, func(announced *protocol.ShardSumDigest) error {
			return node.routeToAggregator(key, announced.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				target.HandleShardSumDigest(from, announced)
				return nil
			})
		})
	case wire.KindShardSum:
		return decodeAndHandle(message, func(reference *protocol.ShardSumReference) error {
			return node.routeToAggregator(key, reference.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				return target.HandleShardSum(from, reference.BatchCount, message.Body)
			})
		})
	case wire.KindPairSeeds:
		return decodeAndHandle(message, func(announcement *protocol.PairSeeds) error {
			return node.routeToAggregator(key, announcement.Round, func(
				target *aggregator.Aggregator, from identity.ValidatorIndex,
			) error {
				return target.HandlePairSeeds(from, announcement)
			})
		})
	case wire.KindStripeDigest, wire.KindStripe:
		return decodeAndHandle(message, func(reference *protocol.StripeReference) error {
			return node.routeToAggregator(key, reference.Round, func(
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
func (node *Node) routeToAggregator(
	key identity.PublicKey, roundNumber uint64, handle func(*aggregator.Aggregator, identity.ValidatorIndex) error,
) error {
	for _, target := range []*aggregator.Aggregator{node.roles.aggregator, node.finishing} {
		if target != nil && target.State.Domain.Round == roundNumber {
			if from := target.State.Committee.FindIndex(key); from >= 0 {
				return handle(target, identity.ValidatorIndex(from))
			}
		}
	}
	return nil
}
