// Package light is the whole logic of a light gateway: the process of a member hospital, or a hospital's standby.
//
// It runs package gateway as a validator does, but executes no block and stores no log. It takes openings, rosters,
// receipts and results from one validator, under a certified checkpoint (reader.go), and its hospital's admissions and
// verdicts and the deadlines from f+1 validators that agree (follower.go, timer.go). Like package node, it runs on one
// event loop and is given its clock, workers, network and store.
package light

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/relay"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// tickInterval is the period of retries and timeouts.
const tickInterval = 250 * time.Millisecond

// Node is one light gateway. All its methods run on the event loop.
type Node struct {
	core.Config
	messageTypes wire.MessageTypes

	self      identity.PublicKey
	peers     *peers.Table
	trust     *trust
	follower  *follower
	reader    *reader
	models    *modelCache
	downloads *downloads
	studies   studyTracker
	updates   *host.Debouncer
	history   history
	rollback  rollbackDetector
	slowLink  core.SlowLinkDetector

	addressSearch addressSearch
	lostEpoch     lostEpochDetector
	// context is that of the latest known round, or of the genesis file. It says who may connect.
	context *round.Context
	// laterOpening, if not nil, supplies the validators' addresses until the process has reached its round.
	laterOpening *protocol.Opening
	// exclusion is nil unless the latest opening lacks this gateway's key.
	exclusion *answer
	// claimedRound is the latest round that f+1 validators had reached at the last update.
	claimedRound uint64
	// hasQuorum is counted once in an update, and not for each waiting workstation.
	hasQuorum bool
	// roles is nil until the validators have confirmed a round to this process.
	roles *roles
	// hasOpenedGateway is false until the first phase that the process serves, which an earlier one may have begun.
	hasOpenedGateway bool
	// endedView is that of the round that the process followed before the current one, or nil.
	endedView *round.HospitalView

	access     *core.Access
	validators []auditlog.EpochValidator
	// memberPeer is the key of a member's other gateway in access, or zero.
	memberPeer identity.PublicKey
	heartbeats peers.Schedule
	sessions   *session.Manager
}

// New returns a light gateway that does nothing before Start. It ignores the share keys and ledger options of config.
// messageTypes is the validators' table of messages.
func New(config core.Config, messageTypes wire.MessageTypes) *Node {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	light := &Node{Config: config, messageTypes: messageTypes, self: config.Key.GetPublicKey(), history: newHistory()}
	light.peers = peers.NewTable(config.Host, light.self, config.TimeoutFactor)
	light.history.participations = statistics.NewHistoryFetcher(statistics.LoadHistory(nil), config.Host, light.peers,
		light.self)
	light.sessions = session.NewManager(config.Host, func() *core.Access { return light.access }, light.newSource)
	light.updates = host.NewDebouncer(config.Host, light.update)
	return light
}

// Start restores the trusted epochs and the last round's enrollment, and dials the validators.
func (light *Node) Start() error {
	saved, err := loadRound(light.Store, light.Genesis)
	if err != nil {
		return err
	}
	light.context = saved.context
	light.addressSearch = addressSearch{former: saved.formerAddresses, selected: map[identity.PublicKey]string{}}
	light.rollback = rollbackDetector{light: light, checkpoint: saved.checkpoint}
	light.trust, err = loadTrust(&light.Config, light.peers, saved.savedAt)
	if err != nil {
		return err
	}
	light.follower = newFollower(light.Host, light.peers, light.trust)
	light.reader = newReader(light)
	light.models = newModelCache(light)
	light.downloads = newDownloads(light)
	light.studies = studyTracker{
		light: light, tasks: map[membership.StudyID]*answer{},
		clock: core.NewTaskClock(&light.Config, light.peers, light.updates.Request),
	}
	light.InitialModel = nil
	light.updateAccess()
	light.updates.Request(0)
	return nil
}

// update makes all decisions. Events only record what has happened, and request it.
func (light *Node) update() {
	light.trust.update(light.validators)
	light.updateRound()
	light.updateAddresses()
	light.rollback.update()
	light.lostEpoch.update(light)
	light.updateAccess()
	light.hasQuorum = light.peers.HasQuorum(light.context.Committee)
	if light.roles != nil {
		light.roles.update()
		light.history.update(light)
		light.updateSlowLink()
	}
	light.sessions.AnswerRequests()
	light.studies.fetchTasks()
	light.studies.clock.Poll()
	light.reader.update()
	if light.roles != nil {
		light.downloads.update(light.studies.listStudies())
	}
	light.sendHeartbeats()
	light.downloads.local.sendHeartbeat()
	if light.ReportReadiness != nil {
		light.ReportReadiness(light.IsReady())
	}
	light.updates.Request(tickInterval - time.Duration(light.Host.Now().UnixNano())%tickInterval)
}

// getPosition returns the round and the phase that the process has reached, or zeros.
func (light *Node) getPosition() (uint64, protocol.Phase) {
	if light.roles == nil {
		return 0, 0
	}
	return light.roles.view.Domain.Round, light.roles.view.Phase
}

func (light *Node) updateRound() {
	roundNumber, _ := light.getPosition()
	light.claimedRound = light.follower.getClaimedRound()
	if light.claimedRound > roundNumber && light.trust.conflict == nil {
		// Until the first event names a joined study, the process reads the opening that everybody gets. That one also
		// tells a replaced gateway, which gets no events, of its successor.
		var study membership.StudyID
		if first := light.follower.findEvent(light.claimedRound, 0); first != nil {
			study = first.Study
		}
		if fetched := light.reader.readOpening(light.claimedRound, study); fetched != nil {
			light.enterRound(fetched)
		}
	}
	if light.roles != nil {
		light.roles.applyEvents()
	}
	light.follower.updateLag(light.getLedgerPosition())
}

func (light *Node) getLedgerPosition() ledgerPosition {
	if light.roles == nil {
		return ledgerPosition{}
	}
	return ledgerPosition{light.roles.view.Domain.Round, light.roles.eventCount}
}

// enterRound starts the round of the fetched opening once its first event is confirmed.
func (light *Node) enterRound(fetched *answer) {
	opening := fetched.value.(*submission.Opening)
	index := membership.FindLightGateway(opening.Hospitals, light.self)
	if index < 0 {
		light.exclusion = fetched
		return
	}
	light.exclusion = nil
	first := light.follower.findEvent(opening.Domain.Round, 0)
	if first == nil || first.Enrollment == nil || first.Study != opening.GetStudyID() || !light.trust.isConfirmed() {
		return
	}
	// The saved round is evidence, which a restarted gateway must not replace with an earlier one.
	if opening.Domain.Round < light.context.Domain.Round {
		return
	}
	// The reader has verified the entry.
	entry, _ := auditlog.ParseEntry[auditlog.RoundOpen]([]byte(fetched.Proof.Entry), auditlog.TypeRoundOpen)
	if light.roles != nil {
		light.roles.closeGateway()
		light.roles.relays.Close()
		light.endedView = light.roles.view
	}
	self := identity.GatewayIndex(index)
	view := round.NewHospitalView(&opening.Opening, self.GetHospital(), first.Enrollment)
	light.studies.enterRound(&opening.Opening, first, view.Committee)
	light.roles = &roles{
		light: light, self: self, opening: fetched, study: entry.Study, view: view, eventCount: 1,
		audit: light.newEventAudit(view, first),
		relays: relay.NewSender(relay.Config{
			Host: light.Host, TimeoutFactor: light.TimeoutFactor, Round: view.Context,
			IsReachable: light.peers.IsReachable, Self: self,
		}),
	}
	light.addressSearch.former = light.listFormerAddresses(auditlog.ListEpochValidators(opening.Hospitals))
	light.context = view.Context
	light.access = nil
	light.history.beginRound(light.Host.Now(), entry.Study, view, light.endedView)
	light.models.retained = nil // The first update of the round drops what the last one has left.
	light.rollback = rollbackDetector{light: light, checkpoint: fetched.Proof.GetCheckpoint()}
	saveRound(light.Store, roundRecord{
		UnixMillis: light.Host.Now().UnixMilli(), Opening: &opening.Opening, Enrollment: first.Enrollment,
		Checkpoint: light.rollback.checkpoint, FormerAddresses: light.addressSearch.former,
	})
	light.Logger.Info("round opened", "round", view.Domain.Round, "epoch", view.Domain.Epoch)
}

// updateAccess passes a changed access to SetAccess.
func (light *Node) updateAccess() {
	validators := light.listValidators()
	light.applyFormerAddresses(validators)
	if bootstrap := light.BootstrapPeer; bootstrap != nil && light.roles == nil {
		position := len(validators)
		if core.IsBootstrapAddressPreferred(light.Host.Now()) {
			position = 0
		}
		validators = slices.Insert(validators, position, *bootstrap)
	}
	if light.access == nil || !slices.Equal(validators, light.validators) {
		light.validators = validators
		light.access = &core.Access{
			Peers: map[identity.PublicKey]string{}, Context: light.context, Self: light.self, IsLight: true,
			MaxBodyBytes: max(core.MinBodyBytes, light.context.MaxArtifactBytes),
			HasTasks:     len(light.studies.references) > 0,
		}
		for _, validator := range validators {
			light.access.AddPeer(validator.Key, validator.Address)
		}
		light.memberPeer = identity.PublicKey{}
		key, address, isFound := light.downloads.local.findMemberPeer()
		if isFound && light.access.AddPeer(key, address) {
			light.memberPeer = key
		}
		light.SetAccess(light.access)
	}
}

func (light *Node) updateSlowLink() {
	var roundTrip time.Duration
	if fetcher := light.history.participations; light.hasStandby() {
		if isUp, _ := fetcher.GetStandbyState(light.context.Committee); isUp {
			roundTrip = fetcher.GetQuorumRoundTrip(light.context.Committee)
		}
	}
	light.slowLink.RecordRoundTrip(light.Host.Now(), roundTrip)
}

// describeUnreadiness returns why the process must send its clients elsewhere, or "".
func (light *Node) describeUnreadiness() string {
	switch {
	case light.trust.conflict != nil:
		return "the gateway has halted: " + light.trust.conflict.Reason
	case light.exclusion != nil:
		return "the gateway's key is no longer enrolled"
	case light.roles == nil || !light.trust.isConfirmed():
		return "the gateway has yet to hear from the validators"
	case light.follower.hasLagged(light.peers.GetContactTimeout()):
		return "the gateway cannot follow the ledger"
	}
	return ""
}

// IsReady reports whether workstations can earn credit here.
func (light *Node) IsReady() bool {
	return light.describeUnreadiness() == "" && light.peers.IsHeardByQuorum(light.context.Committee) &&
		(light.roles.gateway == nil || !light.roles.gateway.IsRejected()) && !light.models.isDiskHung() &&
		!light.slowLink.IsLinkSlow(light.Host.Now(), light.peers)
}
