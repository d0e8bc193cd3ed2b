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

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/node/artifact"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/node/statistics"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	// tickInterval is the period of retries and timeouts. Sealing and deadlines ask for their own wake-up.
	tickInterval = 250 * time.Millisecond
	// finishTimeout is how long the aggregator of an ended round may be idle before its artifacts are fetched instead.
	finishTimeout = time.Second
)

// Config holds the dependencies of a Node.
type Config struct {
	Host    host.Host
	Store   store.Store
	Key     *identity.PrivateKey
	Genesis *membership.Genesis
	// TrustStore outlives Store, so that a wiped validator still knows the epochs after Genesis.
	TrustStore TrustStore
	// ShareKeys holds the private share keys, oldest first.
	ShareKeys []*escrow.PrivateShareKey
	// ShareKeyStore makes and deletes share keys. Without it they do not rotate.
	ShareKeyStore ShareKeyStore
	// ShareKeyLifetime is the agreed time after which the share key rotates. With 0 only a missing one is replaced.
	ShareKeyLifetime time.Duration
	// BootstrapPeer, if not nil, is a current validator. It is needed if none that the stored state names is reachable.
	BootstrapPeer *auditlog.EpochValidator
	// InitialModel is the canonical file of the genesis model. Without it, the validator fetches it from its peers.
	InitialModel  []byte
	Logger        *slog.Logger
	LedgerOptions ledger.Options
	// TimeoutFactor multiplies local timeouts, retry intervals and heartbeat intervals.
	TimeoutFactor host.TimeoutFactor
	// Spool, if not nil, takes the updates with which a round would need more memory than WorkingSetBytes.
	Spool           gateway.Spool
	WorkingSetBytes int64
	// IsFirstStartForbidden makes an empty Store mean lost data: the validator then does not begin the ledger.
	IsFirstStartForbidden bool
	// ForbidFirstStart, if not nil, is called once on the event loop when the ledger has a block.
	ForbidFirstStart func() error
	// ReadCPUTimes, if not nil, is called on the event loop at the start and the end of each round.
	ReadCPUTimes func() statistics.CPUTimes
	// SetAccess is called on the event loop at the start of each round, and when the access changes within one.
	SetAccess func(*Access)
	// ReportReadiness, if not nil, gets the result of IsReady several times a second.
	ReportReadiness func(isReady bool)
}

// Core is the logic of one process: a Node, or a light gateway.
type Core interface {
	Start() error
	HandleMessage(from identity.PublicKey, message wire.Message)
	HandlePeerConnected(key identity.PublicKey)
	HandlePeerVersion(key identity.PublicKey, version int)
	IsReady() bool
	GetStatus() *protocol.Status
	Inspect() *Inspection
}

// Node is one validator. All its methods run on the event loop.
type Node struct {
	Config
	self      identity.PublicKey
	founders  *identity.Committee
	ledger    *ledger.Ledger
	log       *logstore.Log
	certifier *checkpoint.Certifier
	artifacts *artifact.Cache
	catchup   *catchup.Service
	peers     *peers.Table
	access    *Access
	// peerVersions holds this validator's protocol version, and that of each peer that has answered a dial.
	peerVersions map[identity.PublicKey]peerVersion

	// conflict is nil unless the validator has halted because the ledger has two certified histories.
	conflict *auditlog.Conflict

	state *round.State
	// openedAt is when this process opened the round of state.
	openedAt time.Time
	// roles is nil while the validator catches up, and outside the committee.
	roles *roles
	// finishing is the aggregator of the previous round, while it may still produce that round's artifacts.
	finishing *aggregator.Aggregator
	// endedSum is this validator's shard sum of the latest published round, or nil.
	endedSum *aggregator.SentSum
	// stored is the round of the stored snapshot, which catchup serves.
	stored *round.Context
	// storedHeights holds the heights of the last snapshots, down to which blocks are kept.
	storedHeights []uint64
	recorder      *statistics.Recorder

	// submitted is the position of the latest governance submission.
	submitted submissionPosition
	rotation  shareKeyRotation

	// hasLostLedger equals the record at lostLedgerKey.
	hasLostLedger bool

	waiting []*Session
	// workstationRefusedAt is when a workstation of the own hospital last found this node not ready.
	workstationRefusedAt time.Time
	// deferred holds messages for a later phase, in order of arrival.
	deferred        []deferredMessage
	heartbeats      peers.Schedule
	lightHeartbeats lightSchedule
	queries         queryServer
	phaseLagSince   time.Time
	normReports     normReports
	// failureReports serves only Inspect.
	failureReports FailureReports
	updates        *host.Debouncer
}

// New returns a node that does nothing before Start.
func New(config Config) *Node {
	node := &Node{Config: config, self: config.Key.GetPublicKey(), founders: config.Genesis.GetCommittee()}
	node.peerVersions = map[identity.PublicKey]peerVersion{node.self: {version: wire.Version}}
	node.Host = loopbackHost{Host: config.Host, node: node}
	node.updates = host.NewDebouncer(node.Host, node.update)
	node.queries = queryServer{node: node, handleRequest: (*Session).HandleRequest, sessions: map[queryID]*Session{}}
	node.failureReports = FailureReports{}
	node.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return node
}

// Start restores the stored state and joins the other validators.
func (node *Node) Start() error {
	node.detectLostLedger()
	node.log = logstore.New(node.Store)
	node.artifacts = artifact.NewCache(node.Host, node.Store)
	node.peers = peers.NewTable(node.Host, node.self, node.TimeoutFactor)
	scaledHost := node.TimeoutFactor.WrapHost(node.Host)
	node.certifier = checkpoint.New(checkpoint.Config{
		Host:          scaledHost,
		Store:         node.Store,
		Log:           node.log,
		Key:           node.Key,
		OnCertified:   func() { node.requestUpdate(0) },
		OnEpochProven: node.saveEpochs,
	})
	err := node.loadTrust()
	if err != nil {
		return err
	}
	node.ledger = ledger.New(ledger.Config{
		Host:         scaledHost,
		Store:        node.Store,
		Key:          node.Key,
		Application:  application{node},
		Logger:       node.Logger,
		Options:      node.LedgerOptions,
		GetHospitals: func() []membership.Hospital { return node.state.Membership.Hospitals },
		OnFork:       node.haltOnFork,
		OnValidated:  node.handleValidPayload,
	})
	node.recorder = statistics.NewRecorder(statistics.Config{
		Host: node.Host, Peers: node.peers, GetLedgerStatus: node.ledger.GetStatus, ReadCPUTimes: node.ReadCPUTimes,
	})
	node.catchup = catchup.New(catchup.Config{
		Host: scaledHost, Self: node.self, Logger: node.Logger,
		Peers: node.peers, Log: node.log, Certifier: node.certifier, IsStateStale: node.isStateStale,
		Artifacts: node.artifacts, GetState: func() *round.State { return node.state },
		ListSources: func() []identity.PublicKey { return node.access.peerKeys }, ListArtifacts: node.listArtifacts,
		GetStored:       func() *round.Context { return node.stored },
		InstallSnapshot: node.installSnapshot, Halt: node.haltOnConflict, RequestUpdate: node.requestUpdate,
	})
	if digest := wire.HashBytes(node.InitialModel); node.InitialModel != nil && digest != node.Genesis.Model {
		return fmt.Errorf("the initial model has digest %v, expected %v from the genesis file",
			digest, node.Genesis.Model)
	}
	snapshot, err := node.loadSnapshot()
	if err != nil {
		return err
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

// requestUpdate makes update run within delay. Events only record what happened and request an update, so all
// decisions are made in one place and a burst of events costs one pass.
func (node *Node) requestUpdate(delay time.Duration) { node.updates.Request(delay) }

func (node *Node) update() {
	node.storeSnapshot()
	node.updateRoles()
	node.updatePhaseLag()
	node.updateLostLedger()
	node.updateShareKeys()
	node.updateAccess()
	if node.finishing != nil {
		node.finishing.Update()
		if !node.finishing.IsMakingProgress(node.TimeoutFactor.Scale(finishTimeout)) {
			node.finishing = nil
		}
	}
	node.certifier.RetrySignatures()
	var computedDigests []wire.Digest
	if node.finishing != nil {
		computedDigests = []wire.Digest{
			node.finishing.State.Result.AggregateDigest, node.finishing.State.Result.ModelDigest,
			node.finishing.State.Result.OptimizerStateDigest,
		}
	}
	node.catchup.Update(computedDigests)
	node.updateStatistics()
	node.answerWaitingSessions()
	node.sendHeartbeat()
	if node.ReportReadiness != nil {
		node.ReportReadiness(node.IsReady())
	}
	// Ticks and heartbeats fall on multiples of the clock, so that an idle validator wakes once for all its peers.
	node.requestUpdate(tickInterval - time.Duration(node.Host.Now().UnixNano())%tickInterval)
}

// hasCaughtUp reports whether the validator has caught up far enough to serve clients.
func (node *Node) hasCaughtUp() bool {
	return node.roles != nil && !node.isInEndedPhase()
}

// IsReady reports whether workstations can earn credit here. Otherwise the node may still serve what it has, and keeps
// their requests in case it is their only gateway.
func (node *Node) IsReady() bool {
	return node.hasCaughtUp() && node.peers.IsHeardByQuorum(node.state.Committee) &&
		(node.roles.gateway == nil || !node.roles.gateway.IsRejected())
}

// loopbackHost delivers a validator's messages to itself, so that no role has a special case for its own index.
type loopbackHost struct {
	host.Host
	node *Node
}

func (loopback loopbackHost) Send(to identity.PublicKey, message wire.Message) {
	if loopback.node.isKindBlocked(message.Kind) {
		return
	}
	if to == loopback.node.self {
		loopback.After(0, func() { loopback.node.HandleMessage(to, message) })
		return
	}
	loopback.Host.Send(to, message)
}
