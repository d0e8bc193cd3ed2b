package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// departureTimeout lets a departed validator learn of its departure, and ends its access if the round is idle.
const departureTimeout = 30 * time.Second

// validatorAccess adds what only a validator knows about its peers. It is immutable.
type validatorAccess struct {
	core.Access
	// peerKeys lists the validators in Peers, and lightKeys the light gateways.
	peerKeys, lightKeys []identity.PublicKey
	// bootstrapPriority is 0 without a bootstrap peer, 1 if the ledger's address of it is used, and 2 if the configured
	// one is.
	bootstrapPriority int
	admitsDeparted    bool
	// sourceKey is that of the bootstrap peer if it is no validator in the local state, and otherwise zero.
	sourceKey identity.PublicKey
}

// updateAccess passes a changed access to SetAccess.
func (node *Node) updateAccess() {
	context := node.state.Context
	previous := node.access
	_, maxArtifactBytes := node.listArtifacts()
	access := &validatorAccess{Access: core.Access{
		MaxBodyBytes: max(node.catchup.GetMaxSnapshotBytes(), maxArtifactBytes), Self: node.self, Context: context,
		Verifier: node.certifier.GetVerifier(), HasTasks: context.Snapshot.Task.EntryIndex != 0,
	}}
	if node.BootstrapPeer != nil && !node.ledger.IsReady() {
		access.bootstrapPriority = 1
		if core.IsBootstrapAddressPreferred(node.Host.Now()) {
			access.bootstrapPriority = 2
		}
	}
	isSameRound := previous != nil && previous.Context == context
	access.admitsDeparted = len(context.Snapshot.Departed) > 0 &&
		(!isSameRound || node.isEpochUnproven() ||
			node.Host.Now().Sub(node.openedAt) < departureTimeout)
	access.ReplacedKeys = node.listReplacedGateways(previous)
	if isSameRound && previous.MaxBodyBytes == access.MaxBodyBytes && previous.Verifier == access.Verifier &&
		slices.Equal(previous.ReplacedKeys, access.ReplacedKeys) &&
		previous.bootstrapPriority == access.bootstrapPriority && previous.admitsDeparted == access.admitsDeparted {
		return
	}
	access.Peers = map[identity.PublicKey]string{}
	if node.isEpochEnded() {
		_, validators := node.certifier.GetVerifier().GetEpochStart()
		for _, validator := range validators {
			access.addPeer(validator.Key, validator.Address)
		}
	}
	for _, hospital := range membership.ListValidators(context.Membership.Hospitals) {
		access.addPeer(hospital.Key, hospital.Address)
	}
	for _, departed := range context.Snapshot.Departed {
		if access.admitsDeparted {
			access.addPeer(departed.Key, departed.Address)
		}
	}
	if access.bootstrapPriority > 0 {
		access.addBootstrapPeer(node.BootstrapPeer.Key, node.BootstrapPeer.Address)
	}
	access.addLightGateways()
	for _, key := range access.ReplacedKeys {
		access.Peers[key] = ""
	}
	node.access = access
	node.forgetRemovedGateways(previous)
	node.SetAccess(&access.Access)
}

// addLightGateways gives them no address, because they dial the validators.
func (access *validatorAccess) addLightGateways() {
	for _, key := range membership.ListLightGateways(access.Context.Membership.Hospitals) {
		if access.AddPeer(key, "") {
			access.lightKeys = append(access.lightKeys, key)
		}
	}
}

func (access *validatorAccess) addPeer(key identity.PublicKey, address string) {
	if access.AddPeer(key, address) {
		access.peerKeys = append(access.peerKeys, key)
	}
}
