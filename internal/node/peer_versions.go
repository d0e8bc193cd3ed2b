package node

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// versionWarningInterval keeps a peer from filling the log, since each failed dial reports its version.
const versionWarningInterval = time.Minute

type peerVersion struct {
	version  int
	warnedAt time.Time
}

// HandlePeerVersion records the protocol version with which the validator with key answered a dial.
func (node *Node) HandlePeerVersion(key identity.PublicKey, version int) {
	delete(node.roleManager.departure.rejections, key)
	index := node.state.Committee.FindIndex(key)
	if index < 0 {
		return
	}
	peer := node.peerVersions[key]
	peer.version = version
	if now := node.Host.Now(); version != wire.Version && now.Sub(peer.warnedAt) >= versionWarningInterval {
		peer.warnedAt = now
		node.Logger.Warn("a peer has another protocol version, so the two validators refuse each other",
			"hospital", node.state.Membership.Hospitals[index].Name,
			"peer_protocol", version, "own_protocol", wire.Version)
	}
	node.peerVersions[key] = peer
}
