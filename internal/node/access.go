package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
)

const (
	// minBodyBytes holds the snapshot of the largest membership with the most open proposals.
	minBodyBytes = 64 << 20
	// bootstrapPeriodSeconds is how long each of two addresses of the bootstrap peer is tried.
	bootstrapPeriodSeconds = 3
	// departureTimeout lets a departed validator learn of its departure, and ends its access if the round is idle.
	departureTimeout = 30 * time.Second
)

// Access says who may connect during one round. It is immutable.
type Access struct {
	// Peers holds the address of each other validator and, for a validator, "" for each light gateway.
	Peers map[identity.PublicKey]string
	// MaxBodyBytes bounds the body of a peer's message.
	MaxBodyBytes int

	// peerKeys lists the validators in Peers, and lightKeys the light gateways.
	peerKeys, lightKeys []identity.PublicKey
	// replacedKeys lists the replaced gateways of members, which are in Peers too.
	replacedKeys []identity.PublicKey
	// isLight reports that this process is a light gateway.
	isLight bool

	self    identity.PublicKey
	context *round.Context
	// verifier is nil at a light gateway.
	verifier *auditlog.Verifier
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
	// The snapshot of an investigation has two polynomials and a few digests for each credited workstation.
	memberBytes := 2*escrow.PointLength*context.Scheme.Threshold + 512
	maxSnapshotBytes := minBodyBytes + memberBytes*len(context.Membership.Workstations)
	access := &Access{MaxBodyBytes: max(maxSnapshotBytes, maxArtifactBytes), self: node.self, context: context}
	access.verifier = node.certifier.GetVerifier()
	if node.BootstrapPeer != nil && !node.ledger.IsReady() {
		access.bootstrapPriority = 1
		if IsBootstrapAddressPreferred(node.Host.Now()) {
			access.bootstrapPriority = 2
		}
	}
	isSameRound := previous != nil && previous.context == context
	access.admitsDeparted = len(context.Snapshot.Departed) > 0 &&
		(!isSameRound || node.isEpochUnproven() ||
			node.Host.Now().Sub(node.openedAt) < departureTimeout)
	access.replacedKeys = node.listReplacedGateways(previous)
	if isSameRound && previous.MaxBodyBytes == access.MaxBodyBytes && previous.verifier == access.verifier &&
		slices.Equal(previous.replacedKeys, access.replacedKeys) &&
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
	for _, key := range access.replacedKeys {
		access.Peers[key] = ""
	}
	node.access = access
	node.forgetRemovedGateways(previous)
	node.SetAccess(access)
}

// IsBootstrapAddressPreferred alternates between the configured address of the bootstrap peer and that on the ledger,
// because either may be outdated.
func IsBootstrapAddressPreferred(now time.Time) bool { return now.Unix()/bootstrapPeriodSeconds%2 == 1 }

// NewLightAccess returns the access of the light gateway with key self. The first address of each validator applies.
func NewLightAccess(self identity.PublicKey, context *round.Context, validators []auditlog.EpochValidator) *Access {
	access := &Access{
		Peers: map[identity.PublicKey]string{}, MaxBodyBytes: max(minBodyBytes, context.MaxArtifactBytes),
		isLight: true, self: self, context: context,
	}
	for _, validator := range validators {
		access.addPeer(validator.Key, validator.Address)
	}
	return access
}

// addLightGateways gives them no address, because they dial the validators.
func (access *Access) addLightGateways() {
	for _, key := range membership.ListLightGateways(access.context.Membership.Hospitals) {
		if _, isListed := access.Peers[key]; !isListed && key != access.self {
			access.Peers[key] = ""
			access.lightKeys = append(access.lightKeys, key)
		}
	}
}

// IsLightPeer reports whether key is that of an enrolled light gateway in Peers.
func (access *Access) IsLightPeer(key identity.PublicKey) bool {
	address, isPeer := access.Peers[key]
	return isPeer && address == "" && !access.isReplacedGateway(key)
}

func (access *Access) addPeer(key identity.PublicKey, address string) {
	if _, isListed := access.Peers[key]; !isListed && key != access.self {
		access.Peers[key] = address
		access.peerKeys = append(access.peerKeys, key)
	}
}

// IsClient reports whether key is that of an enrolled workstation, an auditor or a gateway. A light gateway admits no
// other hospital.
func (access *Access) IsClient(key identity.PublicKey) bool {
	if hospital := access.GetHospital(key); hospital != "" {
		return !access.isLight || hospital == access.GetHospital(access.self)
	}
	return key == access.self ||
		slices.ContainsFunc(access.context.Membership.Auditors,
			func(auditor membership.Auditor) bool { return auditor.Key == key })
}
