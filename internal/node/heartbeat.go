package node

import (
	"time"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// heartbeatSender tells validators and light gateways this validator's status.
type heartbeatSender struct {
	*replica
	roleManager *roleManager
	lag         *lagDetector

	schedule        peers.Schedule
	lightHeartbeats lightSchedule
}

func (sender *heartbeatSender) getPeerStatus() peers.Status {
	status := peers.Status{
		Epoch:                 sender.state.Domain.Epoch,
		Height:                sender.state.Height,
		Round:                 sender.state.Domain.Round,
		Phase:                 sender.state.Phase,
		ReceiveBytesPerSecond: uint64(sender.Host.GetLinkRates().Receive),
		Closure:               sender.roleManager.releases.getDecision().record,
	}
	status.HasWaitingWorkstations = sender.sessions.HasWaitingWorkstations(sender.peers.GetContactTimeout())
	status.AwaitedStudies = sender.sessions.AwaitedStudies
	status.RemoteDemand = sender.sessions.RemoteDemand
	roles := sender.roleManager.roles
	delays := describeDelays(sender.IsDiskStalled, roles)
	status.IsDiskStalled = delays.IsDiskStalled
	status.ServedHospitalNumber = delays.ServedHospitalNumber
	status.IsOutOfService = roles == nil || sender.lag.isInEndedPhase() ||
		!sender.peers.IsHeardByQuorum(sender.state.Committee)
	if roles == nil || roles.phase != status.Phase {
		return status
	}
	status.IsDue = roles.timer.IsDue()
	status.Remaining = roles.timer.GetRemaining()
	status.IsBusy = roles.gateway != nil && roles.gateway.IsBusy() || roles.timer.IsRecoveryAdvancing()
	if status.Phase == protocol.PhaseSubmit {
		status.SlowestSendBytesPerSecond = uint64(sender.findSlowestSendRate(status.IsBusy))
	}
	return status
}

// findSlowestSendRate returns the lowest approved rate of a hospital that has a credit or a busy gateway, or 0. The
// default rate does not count, because the link may be much faster. isBusy describes the own gateway.
func (sender *heartbeatSender) findSlowestSendRate(isBusy bool) (slowestRate int64) {
	state := sender.state
	for index := range identity.HospitalIndex(len(state.Membership.Hospitals)) {
		hospital := &state.Membership.Hospitals[index]
		rate := hospital.GetLinkBytesPerSecond()
		if hospital.LinkMbitPerSecond == 0 || slowestRate != 0 && rate >= slowestRate {
			continue
		}
		if state.CountMissing(index) < state.CountExpected(index) || isBusy && hospital.Key == sender.self ||
			sender.peers.GetStatus(hospital.Key).IsBusyIn(state.Domain.Round, state.Phase) ||
			sender.peers.GetStatus(hospital.Standby.Key).IsBusyIn(state.Domain.Round, state.Phase) {
			slowestRate = rate
		}
	}
	return slowestRate
}

func (sender *heartbeatSender) sendHeartbeat() {
	var deadline time.Time
	status := sender.getPeerStatus()
	if status.IsBusy {
		_, deadline = sender.roleManager.roles.timer.GetWindow()
	}
	isDue := sender.schedule.Advance(sender.Host.Now(), deadline, status, sender.TimeoutFactor)
	if isDue {
		sender.sendStatus(sender.access.peerKeys...)
	}
	sender.sendLightHeartbeats(status)
}

// sendStatus sends each of recipients a heartbeat with its own echo.
func (sender *heartbeatSender) sendStatus(recipients ...identity.PublicKey) {
	if len(recipients) == 0 {
		return
	}
	status := sender.getPeerStatus()
	var slotCounts map[gateway.Account]int
	if sender.roleManager.roles != nil && sender.roleManager.roles.custodian != nil {
		slotCounts = sender.roleManager.roles.custodian.CountUsedSlots()
	}
	for _, key := range recipients {
		status.Echo = peers.Echo{IsHeard: sender.peers.IsConnected(key)}
		status.Height = sender.state.Height
		if index, isFound := sender.state.FindGateway(key); isFound {
			if sender.access.IsLightPeer(key) {
				status.Height = uint64(len(sender.state.ListEvents(index.GetHospital())))
			}
			account := gateway.Account{Phase: status.Phase, Gateway: index}
			status.Echo.OwnSlotCount = slotCounts[account]
			account.IsRemote = true
			status.Echo.RemoteSlotCount = slotCounts[account]
		}
		sender.Host.Send(key, wire.NewMessage(wire.KindPeerStatus, status))
		sender.sendEvents(key, sender.peers.GetStatus(key))
	}
}

// HandlePeerConnected sends the initial status to a peer that has just connected.
func (node *Node) HandlePeerConnected(key identity.PublicKey) {
	node.heartbeats.sendStatus(key)
	node.heartbeats.sendEvents(key, peers.Status{}) // A light gateway may have restarted since its last heartbeat.
	// A restored validator may know only an old address of this one, and then cannot ask for its history.
	if checkpoint, size := node.certifier.GetLatest(); size > 0 && !node.access.IsLightPeer(key) {
		node.Host.Send(key, wire.NewMessage(wire.KindCheckpoint, checkpoint))
	}
}
