package node

import (
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/relay"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/node/investigator"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// finishTimeout is how long the aggregator of an ended round may be idle before its artifacts are fetched instead.
const finishTimeout = time.Second

// roles is what a validator does in one round besides ordering.
type roles struct {
	self         identity.GatewayIndex
	custodian    *custody.Custodian
	aggregator   *aggregator.Aggregator
	investigator *investigator.Investigator
	relays       *relay.Sender
	forwarder    *relay.Forwarder
	assembler    *relay.Assembler
	// timer and gateway serve phase. gateway is nil in PhaseRecovery.
	phase   protocol.Phase
	timer   *deadline.Timer
	gateway *gateway.Gateway
	// isCheckInPending covers the check-ins that were pending after an idle time of one phase. It is nil until then.
	isCheckInPending func() bool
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
	roles.relays.Close()
	roles.forwarder.Stop()
	roles.assembler.Close()
}

// roleManager starts, advances and ends the roles of each round, and passes them their messages.
type roleManager struct {
	*replica
	shareKeys *shareKeyRing
	releases  *releaseGuard
	// onPhase runs in the event after the roles have entered a phase.
	onPhase func()

	// roles is nil while the validator catches up, and outside the committee.
	roles *roles
	// finishing is the aggregator of the previous round, while it may still produce that round's artifacts.
	finishing        *aggregator.Aggregator
	finishingDigests []wire.Digest
	// endedStripes holds the stripes of the latest published round, or is nil.
	endedStripes *aggregator.StripeServer
	departure    departureDetector
	demand       demandTracker
	// hasCreatedTimer is false before the first phase of this process.
	hasCreatedTimer bool
}

// startRoles takes up the roles of the current round, if this node is one of its validators.
func (manager *roleManager) startRoles() {
	manager.roles = nil
	state := manager.state
	self, isMember := state.FindGateway(manager.self)
	if !isMember || state.Committee.IsLightGateway(self) || manager.departure.hasDeparted() {
		return
	}
	if state.IsMigrating() {
		manager.submitUpgrade()
		return
	}
	manager.deleteSecretsOfLostRounds()
	manager.releases.finishCatchUp()
	var shareKey *escrow.PrivateShareKey
	if !manager.releases.isRoundReleased() {
		shareKey = manager.shareKeys.findShareKey(state.Membership.Hospitals[self].ShareKey)
	}
	custodian := custody.New(custody.Config{
		Host:     manager.Host,
		Store:    manager.Store,
		Key:      manager.Key,
		ShareKey: shareKey,
		State:    state,
		Self:     identity.ValidatorIndex(self),
		OnStored: func() { manager.requestUpdate(0) },

		ApproveRelease:       manager.releases.approveRelease,
		MeasureFreeDiskBytes: manager.MeasureFreeDiskBytes,
		ShardMemoryBytes:     manager.ShardMemoryBytes,
	})
	relayConfig := relay.Config{
		Host: manager.Host, TimeoutFactor: manager.TimeoutFactor, Round: state.Context,
		IsReachable: manager.peers.IsReachable, Self: self,
	}
	assembler := relay.NewAssembler(relayConfig, state, custodian)
	forwarder := relay.NewForwarder(relayConfig, state)
	assembler.OnAbandoned = forwarder.WithdrawBatch
	manager.roles = &roles{
		relays:    relay.NewSender(relayConfig),
		forwarder: forwarder,
		assembler: assembler,
		self:      self,
		custodian: custodian,
		investigator: &investigator.Investigator{Config: investigator.Config{
			Host: manager.Host, Store: manager.Store, Ledger: manager.ledger, Peers: manager.peers,
			Logger: manager.Logger, State: state, Self: identity.ValidatorIndex(self),
			RequestUpdate: manager.requestUpdate,
		}},
		aggregator: aggregator.New(aggregator.Config{
			Host:              manager.RunClock.WrapHost(manager.Host),
			GetWallTime:       manager.Host.Now,
			Ledger:            manager.ledger,
			Peers:             manager.peers,
			Custodian:         custodian,
			CountRelayedBytes: assembler.CountReceivedBytes,
			Artifacts:         manager.artifacts,
			State:             state,
			Logger:            manager.Logger,
			Statistics:        manager.recorder.GetCurrentRound(),
			Self:              identity.ValidatorIndex(self),
			RequestUpdate:     manager.requestUpdate,
			TimeoutFactor:     manager.TimeoutFactor,
			CheckClosure:      manager.releases.checkClosure,
		}),
	}
}

// enterPhase gives the roles the timer and the gateway of the ledger's phase.
func (manager *roleManager) enterPhase() {
	roles, state := manager.roles, manager.state
	if roles == nil || roles.phase == state.Phase {
		return
	}
	roles.close()
	roles.phase = state.Phase
	roles.timer = deadline.NewTimer(manager.Host, manager.Store, manager.ledger, manager.peers, state)
	roles.timer.RestoreAge(manager.openedAt)
	if !manager.hasCreatedTimer && state.Height > 0 {
		roles.timer.RecordRestart()
	}
	manager.hasCreatedTimer = true
	roles.timer.Self = roles.self
	roles.timer.TaskDueAt, _ = manager.taskClock.GetOwnTime(state.Study.GetID())
	roles.timer.ListAwaitedStudies = manager.demand.listAwaitedStudies
	roles.timer.RunClock = manager.RunClock
	roles.timer.WatchGroups = roles.custodian.WatchGroups
	roles.timer.IsVerifyingShardSince = roles.custodian.IsVerifyingShardSince
	if state.Phase != protocol.PhaseRecovery {
		roles.gateway = gateway.New(gateway.Config{
			Host:              manager.Host,
			Ledger:            manager.ledger,
			Progress:          state,
			Timer:             roles.timer,
			Relays:            roles.relays,
			Peers:             manager.peers,
			RequestUpdate:     manager.requestUpdate,
			TimeoutFactor:     manager.TimeoutFactor,
			RunClock:          manager.RunClock,
			Round:             state.Context,
			Phase:             state.Phase,
			Spool:             manager.Spool,
			UpdateMemoryBytes: core.ComputeUpdateMemoryBytes(state.Context, roles.self, manager.WorkingSetBytes),
			Roster:            state.Roster,
			Index:             roles.self,
			Hospital:          roles.self.GetHospital(),
		})
		roles.timer.IsGatewayComputing = roles.gateway.IsComputing
	}
	manager.Host.After(0, manager.onPhase)
}

func (manager *roleManager) updateRoles(getOwnStatus func() peers.Status) {
	manager.enterPhase()
	roles, state := manager.roles, manager.state
	if roles == nil {
		return
	}
	manager.taskClock.UpdateOwnTimes()
	roles.custodian.Update()
	roles.assembler.Update()
	roles.forwarder.Update()
	roles.investigator.Update(manager.isCertified(state.GetOpeningIndex()))
	if roles.gateway != nil {
		manager.updateGateway(manager.updateCheckIn())
		if state.Phase == protocol.PhaseSubmit && manager.isCertified(state.Roster.EntryIndex) {
			manager.releases.recordRoster()
		}
		// The failure notice precedes the dropout notice, so f+1 of them abort the round before a quorum can close it.
		if manager.releases.isClosureLost() &&
			!state.HasNoticeOf(identity.ValidatorIndex(roles.self), protocol.PayloadFailureNotice) {
			roles.timer.SubmitLossNotice()
		} else if state.Phase != protocol.PhaseSubmit || manager.releases.isRosterRecorded() {
			roles.timer.UpdateNotice(getOwnStatus())
		}
	} else {
		roles.timer.UpdateDeadline(true)
		roles.timer.UpdateFailureNotice(roles.aggregator)
	}
	roles.aggregator.Update()
	if roles.phase == protocol.PhaseSubmit && !roles.gateway.IsBusy() {
		_, deadline := roles.timer.GetWindow()
		roles.aggregator.SendEarlySum(deadline.Sub(manager.Host.Now()))
	}
}

// updateGateway advances the gateway and its timer. canStart reports that the timer of the check-in phase may run.
func (manager *roleManager) updateGateway(canStart bool) {
	roles := manager.roles
	state := manager.state
	if state.Roster != nil {
		canStart = manager.isCertified(state.Roster.EntryIndex)
	}
	roles.timer.UpdateDeadline(canStart)
	roles.gateway.Update()
	if _, deadline := roles.timer.GetWindow(); roles.phase == protocol.PhaseSubmit {
		roles.forwarder.UpdateDeadline(manager.Host.Now().Sub(deadline), roles.gateway.NeedsWholeLink())
	}
	if _, deadline := roles.timer.GetWindow(); !roles.timer.IsDue() && deadline.After(manager.Host.Now()) {
		manager.requestUpdate(deadline.Sub(manager.Host.Now()))
	}
}

// maxPausedRoundAge ends a round of a paused ledger. Only a round's result puts an agreed time in the log, and a
// statement is final only once the log has a time after its period.
const maxPausedRoundAge = time.Hour

// updateCheckIn reports whether the timer of the check-in phase may run. That takes a check-in or, so that an idle
// study stops no other, the study's due time.
func (manager *roleManager) updateCheckIn() (canStartTimer bool) {
	state := manager.state
	timer := manager.roles.timer
	var isTaskTimeConfirmed bool
	timer.TaskDueAt, isTaskTimeConfirmed = manager.taskClock.GetOwnTime(state.Study.GetID())
	// The departed validators are peers for this round only, so it must not end before its epoch is proven.
	// Only the operator asks to end a halted round.
	if state.Phase != protocol.PhaseCheckIn || manager.isEpochUnproven() || state.Snapshot.IsHalted {
		return false
	}
	now := manager.Host.Now()
	age := timer.GetAge()
	start := state.GetCheckInStart()
	// Each restart loses a part of the age, which adds up over a long training time. The peers restore TaskDueAt.
	isScheduled := age >= start.Latest ||
		start.Earliest > 0 && !now.Before(timer.TaskDueAt.Add(start.Latest-start.Earliest))
	isDue := isScheduled && !now.Before(timer.TaskDueAt)
	isJoinOver := !state.JoinDeadline.IsZero() && !now.Before(state.JoinDeadline)
	isEndNeeded := state.Governance.IsChangeWaiting() || isJoinOver ||
		!isDue && len(manager.demand.listAwaitedStudies(true)) > 0
	if len(state.CheckIns) == 0 {
		manager.updateIdleRound(isEndNeeded)
		return start.HasLatest && isDue && isTaskTimeConfirmed
	}
	// A change does not wait for the training time. The minimum age keeps one hospital's changes from ending each round
	// before the others have checked in again.
	timeout := time.Duration(state.Study.Settings.CheckInTimeout)
	if isEndNeeded && age >= timeout && timer.TaskDueAt.Sub(now) > timeout {
		timer.SubmitIdleNotice()
	}
	return isTaskTimeConfirmed
}

// updateIdleRound asks to end a round without a check-in if it has reached maxPausedRoundAge, or with isEndNeeded,
// which reports that a change or another study waits.
func (manager *roleManager) updateIdleRound(isEndNeeded bool) {
	state := manager.state
	roles := manager.roles
	isPausedRoundOver := state.Study.IsTrainingPaused() &&
		manager.Host.Now().Sub(state.GetTime()).Abs() >= maxPausedRoundAge
	if !isEndNeeded && !isPausedRoundOver {
		return
	}
	settings := &state.Study.Settings
	var isCheckInPending bool
	if roles.timer.MeasureIdleTime() < time.Duration(settings.CheckInTimeout+settings.GracePeriod) {
		isCheckInPending = roles.gateway.IsBusy() || len(manager.ledger.ListPending(protocol.PayloadCheckIns)) > 0 ||
			manager.peers.IsAnyBusy(state.ListGatewayKeys(), state.Domain.Round, state.Phase)
	} else {
		// Faulty hospitals can announce work and send invalid payloads without end.
		if roles.isCheckInPending == nil {
			roles.isCheckInPending = manager.ledger.WatchPending(protocol.PayloadCheckIns)
		}
		isCheckInPending = roles.isCheckInPending()
	}
	if !isCheckInPending && roles.timer.GetAge() >= state.Governance.GetIdleTimeout() {
		roles.timer.SubmitIdleNotice()
	}
}

// retainAggregator keeps that of the current round if next lists it as the last published one, because the votes of
// other validators may have ended it before this one has computed its artifacts.
func (manager *roleManager) retainAggregator(next *round.Snapshot) {
	study, isFound := next.GetStudy(manager.state.Study.GetID())
	if manager.roles == nil || !isFound || len(study.Published) == 0 {
		return
	}
	if published := study.Published[len(study.Published)-1]; published.Round == manager.state.Domain.Round {
		manager.finishing = manager.roles.aggregator
		manager.finishingDigests = []wire.Digest{published.Aggregate, published.Model, study.OptimizerState}
		manager.endedStripes = manager.finishing.StripeServer
	}
}

// updateFinishing advances the retained aggregator, and returns the digests of the artifacts that it is computing.
func (manager *roleManager) updateFinishing() []wire.Digest {
	if manager.finishing == nil {
		return nil
	}
	manager.finishing.Update()
	if !manager.finishing.IsMakingProgress(manager.TimeoutFactor.Scale(finishTimeout)) {
		manager.finishing = nil
		return nil
	}
	return manager.finishingDigests
}

func (manager *roleManager) stopRoles() {
	if manager.roles != nil {
		manager.roles.aggregator.Abandon()
		manager.roles.closeRound()
		manager.roles = nil
	}
}
