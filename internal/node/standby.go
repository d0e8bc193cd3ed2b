package node

import (
	"slices"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// A node whose key a hospital has enrolled as its standby gateway follows the ledger, and has the gateway, the timer
// as its only role. Its peers are the validators.

// The kinds of message between a standby and a validator. All others are dropped, so a standby can neither vote nor
// supply data, and is never asked to hold a share or a shard.
var (
	kindsFromStandby = []wire.Kind{
		wire.KindPeerStatus, wire.KindCheckpointSignature,
		ledger.KindPayloads, ledger.KindInventory, ledger.KindBlockRequest, ledger.KindPayloadRequest,
		wire.KindSnapshotRequest, wire.KindHistoryRequest, wire.KindEntriesRequest, wire.KindArtifactRequest,
		wire.KindCheckInDelivery, wire.KindCheckInProbe, wire.KindShardDelivery, wire.KindShardProbe,
		wire.KindShardRequest,
	}
	kindsToStandby = []wire.Kind{
		wire.KindPeerStatus, wire.KindCheckpointSignature, wire.KindCheckpoint,
		ledger.KindPayloads, ledger.KindFinalized, ledger.KindBlocks, ledger.KindPayloadRequest,
		wire.KindSnapshot, wire.KindHistory, wire.KindEntries, wire.KindArtifact,
		wire.KindAcknowledgement, wire.KindShardResponse,
	}
)

func (node *Node) isStandby() bool { return node.access != nil && node.access.standbyOf != nil }

// isKindAllowed reports whether the peer with key from may send this node a message of kind.
func (node *Node) isKindAllowed(from identity.PublicKey, kind wire.Kind) bool {
	if node.isStandby() {
		return slices.Contains(kindsToStandby, kind)
	}
	return slices.Contains(kindsFromStandby, kind) || !slices.Contains(node.access.standbyKeys, from)
}

// addStandbys notes which hospital's standby this node is or, for a validator, makes all standbys its peers.
func (access *Access) addStandbys() {
	isValidator := access.context.Committee.FindIndex(access.self) >= 0
	for _, hospital := range access.context.Membership.Hospitals {
		standby := hospital.Standby
		_, isListed := access.Peers[standby.Key]
		switch {
		case !standby.IsEnrolled():
		case standby.Key == access.self:
			access.standbyOf = &hospital
		case isValidator && !isListed:
			access.Peers[standby.Key] = standby.Address
			if hospital.Key == access.self {
				access.Peers[standby.Key] = standby.GetLocalAddress()
			}
			access.standbyKeys = append(access.standbyKeys, standby.Key)
		}
	}
}

// IsStandbyPeer reports whether key is that of a standby gateway in Peers.
func (access *Access) IsStandbyPeer(key identity.PublicKey) bool {
	return slices.Contains(access.standbyKeys, key)
}

// forgetRevokedStandbys bounds the memory that a hospital can fill by enrolling a new key in each round.
func (node *Node) forgetRevokedStandbys(previous *Access) {
	if previous == nil {
		return
	}
	for _, key := range previous.standbyKeys {
		if _, isPeer := node.access.Peers[key]; !isPeer {
			node.peers.Forget(key)
			node.ledger.ForgetPeer(key)
			node.catchup.ForgetPeer(key)
			node.certifier.ForgetPeer(key)
		}
	}
}

// getOwnValidator returns the key of the validator of this node's hospital.
func (node *Node) getOwnValidator() identity.PublicKey {
	if node.isStandby() {
		return node.access.standbyOf.Key
	}
	return node.self
}

func (node *Node) sendToStandbys(message wire.Message) {
	host.Broadcast(node.Host, node.access.standbyKeys, node.self, message)
}

// announceHeight tells the standbys of each executed block, which they then fetch. They do not depend on the leader
// for that, because a faulty one could leave them out.
func (node *Node) announceHeight() {
	if node.announcedHeight != node.state.Height {
		node.announcedHeight = node.state.Height
		node.sendStatus(node.access.standbyKeys...)
	}
}

// isIsolatedStandby reports a standby that must send its workstations elsewhere. The validators disconnect a revoked
// one, possibly before it has the block that revokes it.
func (node *Node) isIsolatedStandby() bool {
	if !node.isStandby() {
		return false
	}
	isStalled := !node.lag.since.IsZero() && node.Host.Now().Sub(node.lag.since) > node.peers.GetContactTimeout()
	return isStalled || !node.peers.HasQuorum(node.state.Committee)
}

// listStandbyArtifacts returns the round's model, and each other retained artifact that a client waits for.
func (node *Node) listStandbyArtifacts() []wire.Digest {
	digests := []wire.Digest{node.state.Snapshot.Model}
	for _, session := range node.waiting {
		// answerArtifact has refused a request for any digest that is not retained.
		if request := session.pending; request != nil && request.Operation == protocol.GetArtifact {
			digests = append(digests, *request.Digest)
		}
	}
	return digests
}

// getStandbyHealth returns nil if hospital has no standby, or if this node has no connection to other standbys.
func (node *Node) getStandbyHealth(hospital *membership.Hospital) *protocol.StandbyHealth {
	key := hospital.Standby.Key
	if !slices.Contains(node.access.standbyKeys, key) {
		return nil
	}
	return &protocol.StandbyHealth{IsConnected: node.peers.IsConnected(key), Round: node.peers.GetStatus(key).Round}
}
