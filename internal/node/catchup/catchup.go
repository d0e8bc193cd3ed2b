// Package catchup brings a validator what the ledger's recent blocks cannot: a certified snapshot when it is rounds
// behind, the audit log before that snapshot, and the models and aggregates that it did not compute itself.
//
// Every answer is verified against a checkpoint or the local state, so a Byzantine peer only costs a timeout.
// The service also compares the local log with those of the peers, and reports a certified one that contradicts it.
package catchup

import (
	"log/slog"
	"maps"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/artifact"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	// A request times out after minTimeout plus transferSlackFactor times the time of its bytes on a slow link.
	minTimeout          = time.Second
	transferSlackFactor = 2
	// minRepeatInterval limits how often a peer can ask for the same thing.
	minRepeatInterval = 500 * time.Millisecond
)

// Config holds the dependencies of a Service.
type Config struct {
	Host      host.Host
	Self      identity.PublicKey
	Logger    *slog.Logger
	Peers     *peers.Table
	Log       *logstore.Log
	Certifier *checkpoint.Certifier
	Artifacts *artifact.Cache
	// GetState returns the round in progress.
	GetState func() *round.State
	// IsStateStale reports whether the state's agreed time is older than auditlog.TrustPeriod.
	IsStateStale func() bool
	// GetStored returns the round of the stored snapshot, after which the validator holds all blocks.
	GetStored func() *round.Context
	// ListSources returns the validators that may be asked.
	ListSources func() []identity.PublicKey
	// GetOwnValidator returns the validator of this node's hospital, which is Self unless this is a standby.
	GetOwnValidator func() identity.PublicKey
	// ListArtifacts returns the digests of the artifacts to hold, most urgent first, and a bound on their sizes.
	ListArtifacts func() (digests []wire.Digest, maxSizeBytes int)
	// InstallSnapshot replaces the state with a verified later one. verifier has reached its epoch.
	InstallSnapshot func(snapshot *round.Snapshot, verifier *auditlog.Verifier)
	// Halt receives the evidence that the ledger has two certified histories.
	Halt func(conflict *auditlog.Conflict)
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
}

// Service fetches from peers and serves them.
type Service struct {
	Config
	snapshots, entries, artifacts fetcher
	// height is the last height seen, and heightAt is when it was reached.
	height   uint64
	heightAt time.Time
	// backfillHead is the head that the outstanding request for entries names.
	backfillHead auditlog.Head
	// artifactAttemptCounts counts the requests for each missing artifact.
	artifactAttemptCounts map[wire.Digest]int
	artifactRequestedAt   time.Time
	local                 localFetch
	isWriting             map[wire.Digest]bool
	served                map[servedKey]*servedRequest

	// reported holds the epochs that peers have proven, and those of mergedTrust, the certifier's last known verifier.
	reported, mergedTrust *auditlog.Verifier
	exchanges             map[identity.PublicKey]historyExchange
	// historyCursor selects the peer that was asked for its history in the interval that starts at historyPeriod.
	historyCursor int
	historyPeriod time.Time
	startedAt     time.Time
	// hasAskedPeers is set once the wait that began at startedAt has ended.
	hasAskedPeers bool
}

// fetcher has one request outstanding, and moves to the next peer when that fails.
type fetcher struct {
	cursor    int
	expiresAt time.Time
	peer      identity.PublicKey
	// checking marks the peers whose answer is being verified.
	checking map[identity.PublicKey]bool
}

type servedKey struct {
	peer identity.PublicKey
	kind wire.Kind
}

type servedRequest struct {
	header    string
	servedAt  time.Time
	isRunning bool
}

// New returns a service that does nothing before Update.
func New(config Config) *Service {
	service := &Service{
		Config:    config,
		served:    map[servedKey]*servedRequest{},
		isWriting: map[wire.Digest]bool{},
		heightAt:  config.Host.Now(),
	}
	service.reported = config.Certifier.GetVerifier()
	service.exchanges = map[identity.PublicKey]historyExchange{}
	service.historyCursor = int(config.Self[0])
	service.startedAt = config.Host.Now()
	service.artifactAttemptCounts = map[wire.Digest]int{}
	for _, source := range []*fetcher{&service.snapshots, &service.entries, &service.artifacts} {
		// The key selects the first peer, which spreads the requests of different validators.
		*source = fetcher{cursor: int(config.Self[0]), checking: map[identity.PublicKey]bool{}}
	}
	return service
}

// Update sends the requests that are due. It does not ask for computedDigests, which may yet be computed locally.
func (service *Service) Update(computedDigests []wire.Digest) {
	service.requestHistories()
	service.updateReturning()
	service.fetchSnapshot()
	service.fetchEntries()
	service.fetchArtifact(computedDigests)
}

// request sends message to the next connected peer that isCandidate, unless a request of source is outstanding.
func (service *Service) request(
	source *fetcher, message wire.Message, sizeBytes int, isCandidate func(peers.Status) bool,
) (isSent bool) {
	now, keys := service.Host.Now(), service.ListSources()
	if now.Before(source.expiresAt) || source.checking[source.peer] {
		return false
	}
	if !source.expiresAt.IsZero() {
		source.cursor++
	}
	for offset := range keys {
		key := keys[(source.cursor+offset)%len(keys)]
		if key != service.Self && service.Peers.IsConnected(key) && isCandidate(service.Peers.GetStatus(key)) {
			source.cursor, source.peer = (source.cursor+offset)%len(keys), key
			source.expiresAt = now.Add(minTimeout + transferSlackFactor*host.ComputeSlowLinkTime(sizeBytes))
			service.Host.Send(key, message)
			return true
		}
	}
	return false
}

// checkAnswer runs verify outside the event loop for at most one answer of a peer at a time. verify returns the
// function that uses a valid answer, or nil.
func (service *Service) checkAnswer(source *fetcher, from identity.PublicKey, verify func() (use func())) {
	if source.checking[from] {
		return
	}
	source.checking[from] = true
	service.Host.Go(func() func() {
		use := verify()
		return func() {
			delete(source.checking, from)
			if use != nil {
				source.expiresAt = time.Time{}
				use()
				service.RequestUpdate(0)
			} else if from == source.peer {
				// The peer loses its turn, which it could otherwise keep with one invalid answer after another.
				source.expiresAt, source.peer = service.Host.Now(), identity.PublicKey{}
			}
		}
	})
}

// beginServing limits a peer to one request of a kind at a time. It returns nil if the request is to be ignored, and
// otherwise the function that sends the answer, if any.
func (service *Service) beginServing(
	from identity.PublicKey, request wire.Message,
) (finish func(answer *wire.Message)) {
	key, now := servedKey{from, request.Kind}, service.Host.Now()
	if last := service.served[key]; last != nil &&
		(last.isRunning || last.header == string(request.Header) && now.Sub(last.servedAt) < minRepeatInterval) {
		return nil
	}
	current := &servedRequest{header: string(request.Header), servedAt: now, isRunning: true}
	service.served[key] = current
	return func(answer *wire.Message) {
		current.isRunning = false
		if answer != nil {
			service.Host.Send(from, *answer)
		}
	}
}

// ForgetPeer drops the records of the requests of key.
func (service *Service) ForgetPeer(key identity.PublicKey) {
	maps.DeleteFunc(service.served, func(served servedKey, _ *servedRequest) bool { return served.peer == key })
}

// serveFromWorker answers request with what build returns outside the event loop.
func (service *Service) serveFromWorker(from identity.PublicKey, request wire.Message, build func() *wire.Message) {
	if finish := service.beginServing(from, request); finish != nil {
		service.Host.Go(func() func() {
			answer := build()
			return func() { finish(answer) }
		})
	}
}
