// Package catchup brings a validator what the ledger's recent blocks cannot: a certified snapshot when it is rounds
// behind, the audit log before that snapshot, and the models and aggregates that it did not compute itself.
//
// Every answer is verified against a checkpoint or the local state, so a Byzantine peer only costs a timeout.
// The service also compares the local log with those of the peers, and reports a certified one that contradicts it.
package catchup

import (
	"log/slog"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// minRepeatInterval limits how often a peer can ask for the same thing.
const minRepeatInterval = 500 * time.Millisecond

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
	// ListLightGateways returns those that may send shards.
	ListLightGateways func() []identity.PublicKey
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
	// Downloads gets the missing artifacts.
	Downloads *artifact.Downloader
	// Leases holds what peers are downloading.
	Leases             artifact.Leases
	artifactServer     *artifact.Server
	artifactRejections rejectionLog
	// computedDigests is the argument of the last Update.
	computedDigests    []wire.Digest
	snapshots, entries fetcher
	// height is the last height seen, and heightAt is when it was reached.
	height           uint64
	heightAt         time.Time
	isSnapshotNeeded bool
	transfer         snapshotTransfer
	// certifiedSnapshotBytes is the largest size that the round_open entry of an answer has stated, or 0.
	certifiedSnapshotBytes int
	// backfillHead is the head that the outstanding request for entries names.
	backfillHead auditlog.Head
	// isSealing is set while a worker seals or repairs a segment.
	isSealing bool
	served    map[servedKey]*servedRequest

	// reported holds the epochs that peers have proven, and those of mergedTrust, the certifier's last known verifier.
	reported, mergedTrust *auditlog.Verifier
	exchanges             map[identity.PublicKey]historyExchange
	longer                longerLog
	// historyCursor selects the peer that was asked for its history in the interval that starts at historyPeriod.
	historyCursor int
	historyPeriod time.Time
	startedAt     time.Time
	// hasAskedPeers is set once the wait that began at startedAt has ended.
	hasAskedPeers bool
}

// fetcher needs one valid answer at a time.
type fetcher struct {
	*transfer.Fetcher
	// cursor selects the peer that is asked first.
	cursor int
	// checking holds the peers whose answer is being verified, with its item's ID if it was awaited.
	checking map[identity.PublicKey]any
	rejectionLog
}

type rejectionLog struct {
	// rejectedCount counts the invalid answers since the start.
	rejectedCount     int
	rejectionLoggedAt time.Time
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
		Config:         config,
		snapshots:      newFetcher(config, wire.KindSnapshot),
		entries:        newFetcher(config, wire.KindEntries),
		artifactServer: artifact.NewServer(config.Artifacts),
		transfer:       snapshotTransfer{parts: artifact.NewPieceStore(config.Artifacts, snapshotPartDirectory)},
		heightAt:       config.Host.Now(),
		served:         map[servedKey]*servedRequest{},
		reported:       config.Certifier.GetVerifier(),
		exchanges:      map[identity.PublicKey]historyExchange{},
		historyCursor:  int(config.Self[0]),
		startedAt:      config.Host.Now(),
	}
	service.Downloads = service.newDownloader()
	return service
}

// Update sends the requests that are due. It does not ask for computedDigests, which may yet be computed locally.
func (service *Service) Update(computedDigests []wire.Digest) {
	service.requestHistories()
	service.updateReturning()
	service.haltOnBranch()
	snapshotItems := service.listSnapshotItems()
	service.isSnapshotNeeded = len(snapshotItems) > 0
	service.snapshots.Update(snapshotItems...)
	service.updateSnapshotTransfer()
	service.declineEarlyShards()
	service.entries.Update(service.listEntryItems()...)
	service.updateSegments()
	service.fetchArtifacts(computedDigests)
}

// HandleMessage serves a request, or verifies an answer. The header of message is decoded.
func (service *Service) HandleMessage(from identity.PublicKey, message wire.Message) {
	switch message.Kind {
	case wire.KindSnapshotRequest:
		service.serveSnapshot(from, message, wire.GetHeader[SnapshotRequest](message))
	case wire.KindSnapshot:
		service.handleSnapshot(from, wire.GetHeader[SnapshotHeader](message), message.Body)
	case wire.KindHistoryRequest:
		service.serveHistory(from, message, wire.GetHeader[HistoryRequest](message))
	case wire.KindHistory:
		service.handleHistory(from, wire.GetHeader[History](message))
	case wire.KindEntriesRequest:
		service.serveEntries(from, message, wire.GetHeader[EntriesRequest](message))
	case wire.KindEntries:
		service.handleEntries(from, wire.GetHeader[logstore.Excerpt](message))
	case wire.KindArtifact:
		service.Downloads.HandleAnswer(from, wire.GetHeader[artifact.Answer](message), message.Body)
	}
}

func newFetcher(config Config, answerKind wire.Kind) fetcher {
	return fetcher{
		Fetcher: transfer.NewFetcher(transfer.Inbox{Host: config.Host, Kind: answerKind}),
		// The key selects the first peer, which spreads the requests of different validators.
		cursor:   int(config.Self[0]),
		checking: map[identity.PublicKey]any{},
	}
}

// newItem describes the fetch of one answer to request, from the connected peers that are candidates.
func (service *Service) newItem(
	source *fetcher, id any, request wire.Message, sizeBytes int, isCandidate func(peers.Status) bool,
) transfer.Item {
	item := transfer.Item{ID: id, Request: request, SizeBytes: sizeBytes, NeededCount: 1}
	keys := service.ListSources()
	for offset := range keys {
		key := keys[(source.cursor+offset)%len(keys)]
		if source.checking[key] == id {
			item.ReceivedCount = 1
		} else if key != service.Self && service.Peers.IsConnected(key) && isCandidate(service.Peers.GetStatus(key)) {
			item.Sources = append(item.Sources, key)
		}
	}
	return item
}

// checkAnswer runs verify outside the event loop for at most one answer of a peer at a time. verify returns the
// function that uses a valid answer, or the reason to reject it, or neither if the peer lacks the data.
// The peer of a valid one is asked first the next time.
func (service *Service) checkAnswer(source *fetcher, from identity.PublicKey, id any, verify func() (func(), error)) {
	if _, isChecking := source.checking[from]; isChecking {
		return
	}
	wasAwaited := source.HandleAnswer(from, id)
	if !wasAwaited {
		id = nil
	}
	source.checking[from] = id
	service.Host.Go(func() func() {
		use, err := verify()
		return func() {
			delete(source.checking, from)
			if err != nil {
				service.logRejection(&source.rejectionLog, from, err)
			}
			if use != nil && wasAwaited {
				source.cursor = max(slices.Index(service.ListSources(), from), 0)
			}
			if use != nil {
				use()
			}
			service.RequestUpdate(0)
		}
	})
}

// logRejection writes one line a minute at most, so that a faulty peer cannot fill the log.
func (service *Service) logRejection(source *rejectionLog, from identity.PublicKey, cause error) {
	source.rejectedCount++
	now := service.Host.Now()
	if now.Sub(source.rejectionLoggedAt) >= time.Minute {
		source.rejectionLoggedAt = now
		service.Logger.Warn("rejected a peer's answer while catching up",
			"peer", from, "cause", cause, "rejected_count", source.rejectedCount)
	}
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

// serveFromWorker answers request with what build returns outside the event loop.
func (service *Service) serveFromWorker(from identity.PublicKey, request wire.Message, build func() *wire.Message) {
	if finish := service.beginServing(from, request); finish != nil {
		service.Host.Go(func() func() {
			answer := build()
			return func() { finish(answer) }
		})
	}
}
