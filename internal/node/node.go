// Package node is the whole logic of one validator: it wires the ledger, the round's state machine and the
// validator's roles together on one event loop.
//
// It is given its clock, workers, network and store, so the product and the simulator run the same code.
package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// tickInterval is the period of retries and timeouts. Sealing and deadlines ask for their own wake-up.
const tickInterval = 250 * time.Millisecond

// Core is the logic of one process: a Node, or a light gateway.
type Core interface {
	Start() error
	HandleMessage(from identity.PublicKey, message wire.Message)
	HandlePeerConnected(key identity.PublicKey)
	HandlePeerVersion(key identity.PublicKey, version int)
	HandlePeerRejection(key identity.PublicKey)
	OpenSession(key identity.PublicKey) *session.Session
	IsReady() bool
	GetStatus() *protocol.Status
	Inspect() *core.Inspection
}

// Node is one validator. It connects its parts, each of which owns its state. All methods run on the event loop.
type Node struct {
	*replica
	snapshots   snapshotStore
	history     historyGuard
	firstStart  firstStartGuard
	actions     actionSubmitter
	shareKeys   shareKeyRing
	releases    releaseGuard
	roleManager roleManager
	lag         lagDetector
	slowLink    core.SlowLinkDetector
	heartbeats  heartbeatSender
	queries     queryServer
	deferred    deferredQueue
	// peerVersions holds this validator's protocol version, and that of each peer that has answered a dial.
	peerVersions map[identity.PublicKey]peerVersion
	// loggedAwaitedHospitals serves only logAwaitedHospitals.
	loggedAwaitedHospitals []string
}

// New returns a node that does nothing before Start.
func New(config core.Config) *Node {
	shared := &replica{Config: config, self: config.Key.GetPublicKey()}
	node := &Node{replica: shared}
	shared.Host = loopbackHost{Host: config.Host, node: node}
	shared.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	shared.updates = host.NewDebouncer(shared.Host, node.update)
	// Only the ring may refer to the share keys, or a deleted one would stay in memory.
	shared.ShareKeys = nil
	node.snapshots = snapshotStore{replica: shared}
	node.history = historyGuard{replica: shared, onHalt: node.roleManager.stopRoles}
	node.firstStart = firstStartGuard{replica: shared}
	node.actions = actionSubmitter{replica: shared}
	node.shareKeys = shareKeyRing{replica: shared, actions: &node.actions, keys: config.ShareKeys}
	node.releases = releaseGuard{replica: shared}
	node.roleManager = roleManager{
		replica: shared, shareKeys: &node.shareKeys, releases: &node.releases, onPhase: node.handleDeferredMessages,
		demand:    demandTracker{replica: shared, named: map[membership.StudyID]demand{}},
		departure: departureDetector{replica: shared, rejections: map[identity.PublicKey]rejectionPeriod{}},
	}
	node.lag = lagDetector{replica: shared}
	node.heartbeats = heartbeatSender{replica: shared, roleManager: &node.roleManager, lag: &node.lag}
	node.peerVersions = map[identity.PublicKey]peerVersion{shared.self: {version: wire.Version}}
	node.queries = queryServer{node: node, sessions: map[identity.PublicKey]*session.Session{}}
	node.sessions = session.NewManager(shared.Host, func() *core.Access { return &node.access.Access }, node.newSource)
	return node
}

// Start restores the stored state and joins the other validators.
func (node *Node) Start() error {
	node.firstStart.detectLostLedger()
	node.log = logstore.New(node.Store)
	node.artifacts = artifact.NewCache(node.Host, node.Store)
	node.peers = peers.NewTable(node.Host, node.self, node.TimeoutFactor)
	node.taskClock = core.NewTaskClock(&node.Config, node.peers, node.requestUpdate)
	scaledHost := node.TimeoutFactor.WrapHost(node.RunClock.WrapHost(node.Host))
	node.certifier = checkpoint.New(checkpoint.Config{
		Host:          scaledHost,
		Store:         node.Store,
		Log:           node.log,
		Key:           node.Key,
		OnCertified:   func() { node.requestUpdate(0) },
		OnEpochProven: node.history.saveEpochs,
	})
	err := node.history.loadTrust()
	if err != nil {
		return err
	}
	node.ledger = ledger.New(ledger.Config{
		Host:         scaledHost,
		Store:        node.Store,
		Key:          node.Key,
		Application:  application{node},
		Logger:       node.Logger,
		GetHospitals: func() []membership.Hospital { return node.state.Membership.Hospitals },
		OnFork:       node.history.haltOnFork,
		IsBehind:     func() bool { return node.catchup.IsBehind() },
		OnValidated:  node.roleManager.handleValidPayload,
		Abbreviate:   node.roleManager.abbreviatePayload,
		Expand:       node.roleManager.expandPayload,

		IsAwaitingSnapshot: func() bool { return node.catchup.IsAwaitingSnapshot() },
	})
	node.participations = statistics.NewHistoryFetcher(statistics.LoadHistory(node.Store), node.Host, node.peers,
		node.self)
	node.recorder = statistics.NewRecorder(statistics.Config{
		History: node.participations.History,
		Host:    node.Host, Peers: node.peers, GetLedgerStatus: node.ledger.GetStatus, ReadCPUTimes: node.ReadCPUTimes,
		GetOwnDelays: func() peers.Status { return describeDelays(node.IsDiskStalled, node.roleManager.roles) },
	})
	node.catchup = catchup.New(catchup.Config{
		Host: scaledHost, Self: node.self, Logger: node.Logger,
		Peers: node.peers, Log: node.log, Certifier: node.certifier, IsStateStale: node.isStateStale,
		Artifacts: node.artifacts, GetState: func() *round.State { return node.state },
		ListSources: func() []identity.PublicKey { return node.access.peerKeys }, ListArtifacts: node.listArtifacts,
		ListLightGateways: func() []identity.PublicKey { return node.access.lightKeys },
		GetStored:         func() *round.Context { return node.snapshots.stored },
		InstallSnapshot:   node.installSnapshot, Halt: node.history.haltOnConflict, RequestUpdate: node.requestUpdate,
	})
	// A restore leaves a lost segment to the peers, and the first status must already count its entries as missing.
	for _, start := range node.log.ListAbsentSegments() {
		node.RepairSegment(start)
	}
	if digest := wire.HashBytes(node.InitialModel); node.InitialModel != nil && digest != node.Genesis.Model {
		return fmt.Errorf("the initial model has digest %v, expected %v from the genesis file",
			digest, node.Genesis.Model)
	}
	snapshot, err := node.snapshots.loadSnapshot()
	if err != nil {
		return err
	}
	err = node.releases.loadRelease(snapshot.Domain.Round, node.ledger.IsRestored())
	if err != nil {
		return fmt.Errorf("read the record of released shares: %w", err)
	}
	node.openRound(snapshot)
	node.ledger.Start(node.state.Committee, snapshot.Height, snapshot.Anchor)
	node.deleteLegacyShares()
	if node.InitialModel != nil && node.state.Snapshot.Model == node.Genesis.Model {
		node.artifacts.Write(node.Genesis.Model, node.InitialModel, func() { node.requestUpdate(0) })
	}
	node.InitialModel = nil
	node.requestUpdate(0)
	return nil
}

func (node *Node) update() {
	node.snapshots.storeSnapshot()
	if node.roleManager.roles == nil && node.history.isHistoryCurrent() && node.ledger.IsReady() {
		node.roleManager.startRoles()
	}
	node.roleManager.updateRoles(node.heartbeats.getPeerStatus)
	node.lag.updatePhaseLag()
	node.updateSlowLink()
	node.firstStart.updateLostLedger()
	node.logAwaitedHospitals()
	if roles := node.roleManager.roles; roles != nil {
		node.shareKeys.updateShareKeys(roles.self.GetHospital())
	}
	node.shareKeys.deleteKeysAfterIsolation()
	node.roleManager.deleteSecretsAfterDeparture()
	node.updateAccess()
	computedDigests := node.roleManager.updateFinishing()
	node.certifier.RetrySignatures()
	wasReturning := node.catchup.IsReturning()
	node.catchup.Update(computedDigests)
	if wasReturning && !node.catchup.IsReturning() {
		node.ledger.ResumeMessages()
	}
	node.updateStatistics()
	node.sessions.AnswerRequests()
	if node.roleManager.roles != nil {
		node.taskClock.Poll()
	}
	node.heartbeats.sendHeartbeat()
	if node.ReportReadiness != nil {
		node.ReportReadiness(node.IsReady())
	}
	// Ticks and heartbeats fall on multiples of the clock, so that an idle validator wakes once for all its peers.
	node.requestUpdate(tickInterval - time.Duration(node.Host.Now().UnixNano())%tickInterval)
}

// hasCaughtUp reports whether the validator has caught up far enough to serve clients.
func (node *Node) hasCaughtUp() bool {
	return node.roleManager.roles != nil && !node.lag.isInEndedPhase()
}

// IsReady reports whether workstations can earn credit here. Otherwise the node may still serve what it has, and keeps
// their requests in case it is their only gateway.
func (node *Node) IsReady() bool {
	return node.hasCaughtUp() && node.peers.IsHeardByQuorum(node.state.Committee) &&
		(node.roleManager.roles.gateway == nil || !node.roleManager.roles.gateway.IsRejected()) &&
		!node.slowLink.IsLinkSlow(node.Host.Now(), node.peers)
}

// loopbackHost delivers a validator's messages to itself, so that no role has a special case for its own index.
type loopbackHost struct {
	host.Host
	node *Node
}

func (loopback loopbackHost) Send(to identity.PublicKey, message wire.Message) {
	if loopback.node.history.isKindBlocked(message.Kind) {
		return
	}
	if to == loopback.node.self {
		loopback.After(0, func() { loopback.node.HandleMessage(to, message) })
		return
	}
	loopback.Host.Send(to, message)
}
