package node

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/wire"
)

// kindsFromSource lists what a bootstrap peer outside the membership may send. None of it is a request for data.
var kindsFromSource = []wire.Kind{
	wire.KindPeerStatus, wire.KindCheckpoint, wire.KindHistory, wire.KindSnapshot, wire.KindEntries, wire.KindArtifact,
	ledger.KindBlocks, ledger.KindPayloads,
}

// addBootstrapPeer follows the addition of all validators. A key that is not among them is only a source: it may have
// joined since the local state, but it may as well have been removed.
func (access *validatorAccess) addBootstrapPeer(key identity.PublicKey, address string) {
	_, isValidator := access.Peers[key]
	switch {
	case key == access.Self:
	case !isValidator:
		access.addPeer(key, address)
		access.sourceKey = key
	case access.bootstrapPriority == 2:
		access.Peers[key] = address
	}
}

// isKindAllowed reports whether the peer with key may send messages of kind.
func (access *validatorAccess) isKindAllowed(key identity.PublicKey, kind wire.Kind) bool {
	switch {
	case access.IsReplacedGateway(key):
		return kind == wire.KindQuery
	case key == access.sourceKey:
		return slices.Contains(kindsFromSource, kind)
	case access.IsLightPeer(key):
		return slices.Contains(kindsFromLightGateway, kind)
	}
	return true
}
