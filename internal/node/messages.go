package node

import (
	"errors"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxDeferredCount bounds one peer's messages that wait for a later phase. Its probes recover any that are dropped.
const maxDeferredCount = 4

// maxDeferredLightBytes bounds those of all light gateways together, because any number of them may be faulty.
const maxDeferredLightBytes = 128 << 20

type deferredMessage struct {
	isLight bool
	from    identity.PublicKey
	message wire.Message
}

// deferredQueue holds messages for a later phase, in order of arrival.
type deferredQueue []deferredMessage

func (queue *deferredQueue) deferMessage(added deferredMessage, shardLength int) {
	message := added.message
	lightBytes := 0
	count := 0
	headerBytes := len(message.Header)
	for _, deferred := range *queue {
		if deferred.isLight {
			lightBytes += deferred.message.GetSize()
		}
		if deferred.from == added.from {
			count++
			headerBytes += len(deferred.message.Header)
		}
	}
	isShardSize := len(message.Body) <= 4*shardLength
	hasRoom := count < maxDeferredCount && (!added.isLight || lightBytes < maxDeferredLightBytes)
	if hasRoom && headerBytes <= protocol.MaxPayloadBodyBytes && isShardSize {
		*queue = append(*queue, added)
	}
}

// HandleMessage applies a message from the validator with key from.
func (node *Node) HandleMessage(from identity.PublicKey, message wire.Message) {
	_, isPeer := node.access.Peers[from]
	isKnownSender := isPeer || from == node.self
	if !isKnownSender || node.history.isKindBlocked(message.Kind) {
		return
	}
	if !node.access.isKindAllowed(from, message.Kind) {
		return
	}
	// The transport has decoded a peer's message already, so this decodes only the validator's messages to itself.
	_, err := MessageTypes.DecodeMessage(&message)
	if err == nil {
		err = node.routeMessage(from, message)
	}
	switch {
	case errors.Is(err, custody.ErrEarly):
		deferred := deferredMessage{node.access.IsLightPeer(from), from, message}
		node.deferred.deferMessage(deferred, node.state.Layout.GetShardLength())
	case err != nil:
		node.Logger.Debug("invalid message", "from", from, "kind", message.Kind, "error", err)
	}
}

func (node *Node) handleDeferredMessages() {
	messages := node.deferred
	node.deferred = nil
	for _, deferred := range messages {
		node.HandleMessage(deferred.from, deferred.message)
	}
}

func (node *Node) routeMessage(from identity.PublicKey, message wire.Message) error {
	if node.firstStart.isUnanswerable(message.Kind) {
		return nil
	}
	if message.Kind.IsLedger() {
		err := node.ledger.HandleMessage(from, message)
		if node.roleManager.roles == nil {
			node.requestUpdate(0)
		}
		return err
	}
	switch message.Kind {
	case wire.KindDecline: // The network has canceled the answers that it had queued.
		if *wire.GetHeader[wire.Kind](message) == wire.KindShardResponse {
			return node.roleManager.routeRoundMessage(from, message)
		}
	case wire.KindPeerStatus:
		node.recordPeerStatus(from, *wire.GetHeader[peers.Status](message))
	case wire.KindArtifactRequest:
		request := *wire.GetHeader[artifact.Request](message)
		node.catchup.ServeArtifact(from, request, node.isArtifactReadable(from, request.Digest),
			node.access.IsLightPeer(from))
	case wire.KindQuery:
		return node.queries.handleQuery(from, message, wire.GetHeader[protocol.Query](message))
	case wire.KindParticipationRequest:
		return node.answerParticipationRequest(from, wire.GetHeader[statistics.Request](message))
	case wire.KindParticipationReport:
		node.participations.HandleReport(node.state.Committee, from, wire.GetHeader[statistics.Report](message))
	case wire.KindTaskTimeRequest:
		if node.roleManager.roles != nil {
			node.taskClock.HandleRequest(from, wire.GetHeader[core.TaskTimeRequest](message))
		}
	case wire.KindTaskTimeReport:
		node.taskClock.HandleReport(from, wire.GetHeader[core.TaskTimeReport](message))
	case wire.KindCheckpointSignature:
		node.certifier.HandleSignature(from, wire.GetHeader[checkpoint.Signature](message))
	case wire.KindCheckpoint:
		node.catchup.HandleCheckpoint(from, *wire.GetHeader[string](message))
		return node.certifier.HandleCheckpoint(from, *wire.GetHeader[string](message))
	case wire.KindSnapshotRequest, wire.KindSnapshot, wire.KindHistoryRequest, wire.KindHistory,
		wire.KindEntriesRequest, wire.KindEntries, wire.KindArtifact:
		node.catchup.HandleMessage(from, message)
	default:
		return node.roleManager.routeRoundMessage(from, message)
	}
	return nil
}

func (node *Node) recordPeerStatus(from identity.PublicKey, status peers.Status) {
	previous := node.peers.GetStatus(from)
	wasConnected := node.peers.IsConnected(from)
	node.peers.Record(from, status)
	if !wasConnected {
		node.heartbeats.sendStatus(from) // The peer is not ready until it knows that it is heard.
	}
	if !node.access.IsLightPeer(from) {
		node.ledger.NotePeer(from, status.Epoch, status.Height)
	} else if wasConnected {
		node.heartbeats.resendDiscardedEvents(from, status)
	}
	if status.IsDue != previous.IsDue || status.IsBusy != previous.IsBusy ||
		status.HasExpired() != previous.HasExpired() || status.Closure != nil && previous.Closure == nil {
		node.requestUpdate(0)
	}
}
