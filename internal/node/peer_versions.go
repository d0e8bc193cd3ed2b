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

// versionTable holds this validator's protocol version, and that of each peer that has answered a dial.
type versionTable struct {
	*replica
	peerVersions map[identity.PublicKey]peerVersion
}

// HandlePeerVersion records the protocol version with which the validator with key answered a dial.
func (node *Node) HandlePeerVersion(key identity.PublicKey, version int) {
	node.versions.recordVersion(key, version)
}

func (table *versionTable) recordVersion(key identity.PublicKey, version int) {
	index := table.state.Committee.FindIndex(key)
	if index < 0 {
		return
	}
	peer := table.peerVersions[key]
	peer.version = version
	if now := table.Host.Now(); version != wire.Version && now.Sub(peer.warnedAt) >= versionWarningInterval {
		peer.warnedAt = now
		table.Logger.Warn("a peer has another protocol version, so the two validators refuse each other",
			"hospital", table.state.Membership.Hospitals[index].Name,
			"peer_protocol", version, "own_protocol", wire.Version)
	}
	table.peerVersions[key] = peer
}
