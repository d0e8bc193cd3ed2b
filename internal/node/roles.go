package node

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/node/investigator"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// roles is what a validator does in one round besides ordering.
type roles struct {
	self         identity.GatewayIndex
	custodian    *custody.Custodian
	aggregator   *aggregator.Aggregator
	investigator *investigator.Investigator
	// timer and gateway serve phase. gateway is nil in PhaseRecovery.
	phase   protocol.Phase
	timer   *deadline.Timer
	gateway *gateway.Gateway
}

func (roles *roles) close() {
	if roles.gateway != nil {
		roles.gateway.Close()
	}
	roles.timer, roles.gateway = nil, nil
}

func (roles *roles) closeRound() {
	roles.close()
	roles.custodian.Close()
	roles.investigator.Close()
}

// startRoles takes up the roles of the current round, if this node is one of its validators.
func (node *Node) startRoles() {
	node.roles = nil
	state := node.state
	self, isMember := state.FindGateway(node.self)
	if !isMember || state.Committee.IsLightGateway(self) {
		return
	}
	if state.IsMigrating() {
		node.submitUpgrade()
		return
	}
	custodian := custody.New(custody.Config{
		Host:     node.Host,
		Store:    node.Store,
		Key:      node.Key,
		ShareKey: node.findShareKey(state.Membership.Hospitals[self].ShareKey),
		State:    state,
		Self:     identity.ValidatorIndex(self),
		OnStored: func() { node.requestUpdate(0) },
	})
	node.roles = &roles{
		self:      self,
		custodian: custodian,
		investigator: &investigator.Investigator{Config: investigator.Config{
			Host: node.Host, Store: node.Store, Ledger: node.ledger, Peers: node.peers, Logger: node.Logger,
			State: state, Self: identity.ValidatorIndex(self), RequestUpdate: node.requestUpdate,
		}},
		aggregator: aggregator.New(aggregator.Config{
			Host:          node.Host,
			Ledger:        node.ledger,
			Peers:         node.peers,
			Custodian:     custodian,
			Artifacts:     node.artifacts,
			State:         state,
			Logger:        node.Logger,
			Statistics:    node.recorder.GetCurrentRound(),
			Self:          identity.ValidatorIndex(self),
			RequestUpdate: node.requestUpdate,
			TimeoutFactor: node.TimeoutFactor,
		}),
	}
}

func (node *Node) findShareKey(publicKey escrow.PublicShareKey) *escrow.PrivateShareKey {
	if index := node.findShareKeyIndex(publicKey); index >= 0 {
		return node.ShareKeys[index]
	}
	node.Logger.Warn("the share key that the ledger names is missing, so this validator holds no shares until it has "+
		"announced a new one", "round", node.state.Domain.Round)
	return nil
}

// enterPhase gives the roles the timer and the gateway of the ledger's phase.
func (node *Node) enterPhase() {
	roles, state := node.roles, node.state
	if roles == nil || roles.phase == state.Phase {
		return
	}
	roles.close()
	roles.phase = state.Phase
	roles.timer = deadline.NewTimer(node.Host, node.Store, node.ledger, node.peers, state)
	roles.timer.WatchGroups = roles.custodian.WatchGroups
	node.normReports.expireLevels(state)
	roles.timer.GetNormLevels = node.normReports.computeMedian
	if state.Phase != protocol.PhaseRecovery {
		roles.gateway = gateway.New(gateway.Config{
			Host:              node.Host,
			Ledger:            node.ledger,
			Progress:          state,
			Timer:             roles.timer,
			Peers:             node.peers,
			RequestUpdate:     node.requestUpdate,
			TimeoutFactor:     node.TimeoutFactor,
			Round:             state.Context,
			Phase:             state.Phase,
			Spool:             node.Spool,
			UpdateMemoryBytes: ComputeUpdateMemoryBytes(state.Context, roles.self, node.WorkingSetBytes),
			Roster:            state.Roster,
			Index:             roles.self,
			Hospital:          roles.self.GetHospital(),
		})
	}
	node.Host.After(0, node.handleDeferredMessages)
}

func (node *Node) updateRoles() {
	if node.roles == nil && node.isHistoryCurrent() && node.ledger.IsReady() {
		node.startRoles()
	}
	node.enterPhase()
	roles, state := node.roles, node.state
	if roles == nil {
		return
	}
	roles.custodian.Update()
	roles.investigator.Update(node.isCertified(state.GetOpeningIndex()))
	if roles.gateway != nil {
		node.updateGateway(node.updateIdleRound())
		roles.timer.UpdateNotice(node.getPeerStatus().AnnouncesWork(state.Domain.Round, state.Phase))
	} else {
		roles.timer.UpdateDeadline(true)
		roles.timer.UpdateFailureNotice(roles.aggregator.HasEvidenceOfLoss)
	}
	roles.aggregator.Update()
	if roles.phase == protocol.PhaseSubmit && !roles.gateway.IsBusy() {
		_, deadline := roles.timer.GetWindow()
		roles.aggregator.SendEarlySum(deadline)
	}
}

// updateGateway advances the gateway and its timer. canStart reports that the timer of the check-in phase may run.
func (node *Node) updateGateway(canStart bool) {
	roles := node.roles
	state := node.state
	if state.Roster != nil {
		canStart = node.isCertified(state.Roster.EntryIndex)
	}
	roles.timer.UpdateDeadline(canStart)
	roles.gateway.Update()
	if _, deadline := roles.timer.GetWindow(); !roles.timer.IsDue() && deadline.After(node.Host.Now()) {
		node.requestUpdate(deadline.Sub(node.Host.Now()))
	}
}

// isCertified reports whether the latest checkpoint covers the log entry at index, and is not of an ended epoch.
func (node *Node) isCertified(index int64) bool {
	_, size := node.certifier.GetLatest()
	epochStart, _ := node.certifier.GetVerifier().GetEpochStart()
	return index < size && size >= epochStart.Size && size <= node.state.Frontier.Size
}
