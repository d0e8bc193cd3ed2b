package node

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/wire"
)

func (node *Node) getPeerStatus() peers.Status {
	status := peers.Status{
		Epoch:                 node.state.Domain.Epoch,
		Height:                node.state.Height,
		Round:                 node.state.Domain.Round,
		Phase:                 node.state.Phase,
		ReceiveBytesPerSecond: uint64(node.Host.GetLinkRates().Receive),
	}
	// The contact timeout covers a workstation's longest backoff, and its requests up to the check-in.
	status.HasWaitingWorkstations = node.Host.Now().Sub(node.workstationRefusedAt) < node.peers.GetContactTimeout()
	roles := node.roles
	if roles == nil || roles.phase != status.Phase {
		return status
	}
	status.IsDue = roles.timer.IsDue()
	status.Remaining = roles.timer.GetRemaining()
	status.IsBusy = roles.gateway != nil && roles.gateway.IsBusy()
	return status
}

func (node *Node) sendHeartbeat() {
	var deadline time.Time
	status := node.getPeerStatus()
	if status.IsBusy {
		_, deadline = node.roles.timer.GetWindow()
	}
	isDue := node.heartbeats.Advance(node.Host.Now(), deadline, status, node.TimeoutFactor)
	if isDue {
		node.sendStatus(node.access.peerKeys...)
	}
	node.sendLightHeartbeats(status)
}

// sendStatus sends each of recipients a heartbeat with its own echo.
func (node *Node) sendStatus(recipients ...identity.PublicKey) {
	status := node.getPeerStatus()
	var slotCounts map[custody.Account]int
	if node.roles != nil && node.roles.custodian != nil && len(recipients) > 0 {
		slotCounts = node.roles.custodian.CountUsedSlots()
	}
	for _, key := range recipients {
		status.Echo = peers.Echo{IsHeard: node.peers.IsConnected(key)}
		if gateway, isFound := node.state.FindGateway(key); isFound {
			account := custody.Account{Phase: status.Phase, Gateway: gateway}
			status.Echo.OwnSlotCount = slotCounts[account]
			account.IsGuest = true
			status.Echo.GuestSlotCount = slotCounts[account]
		}
		node.Host.Send(key, wire.NewMessage(wire.KindPeerStatus, status))
		node.sendEvents(key, node.peers.GetStatus(key))
	}
}

// HandlePeerConnected greets a peer that has just connected.
func (node *Node) HandlePeerConnected(key identity.PublicKey) {
	node.sendStatus(key)
	node.sendEvents(key, peers.Status{}) // A light gateway may have restarted since its last heartbeat.
}
