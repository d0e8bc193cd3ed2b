package ledger

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// Application is the replicated state machine.
type Application interface {
	// ValidatePayload checks the body of payload. It runs outside the event loop, and its verdict depends only on its
	// arguments. The ledger has checked the epoch, author, size and signature, and the evidence of an equivocation.
	ValidatePayload(committee *identity.Committee, payload *protocol.Payload) error
	// GetRound returns the round of the executed state.
	GetRound() uint64
	// ExecuteBlock applies the next block, which may be empty. The payloads' signatures are zeroed, because validators
	// may hold different ones. A non-nil result ends the epoch. ExecuteBlock may call any method of Ledger but Start.
	ExecuteBlock(block *protocol.FinalizedBlock) (next *identity.Committee)
}

// DefaultViewTimeout lets 19 unresponsive leaders in a row pass in under 10 s, and exceeds two round trips of 150 ms.
const DefaultViewTimeout = 400 * time.Millisecond

// Options tunes the ledger. The zero value selects the defaults.
type Options struct {
	// LeaderPolicy must be the same on all validators.
	LeaderPolicy consensus.LeaderPolicy
	// ViewTimeout is the shortest wait for a step of the leader. The ledger extends it on a slow machine or network.
	ViewTimeout time.Duration
}

// Config holds what a ledger depends on. Logger may be nil.
type Config struct {
	Host        host.Host
	Store       store.Store
	Key         *identity.PrivateKey
	Application Application
	Logger      *slog.Logger
	Options     Options
	// GetHospitals returns the hospitals of the executed round, with their light gateways. By default there is none.
	GetHospitals func() []membership.Hospital
	// OnFork receives a verified commit proof that contradicts the executed chain. The owner must then stop passing on
	// the ledger's messages. The default panics with a *store.Failure.
	OnFork func(proof *safety.QuorumCertificate)
	// IsBehind reports that the application holds a proof of later finalized blocks. The validator then casts no vote.
	IsBehind func() bool
	// IsAwaitingSnapshot, if not nil, reports that a snapshot is about to replace the missing blocks. None is fetched.
	IsAwaitingSnapshot func() bool
	// OnValidated, if not nil, receives each valid payload, which may never be finalized. It must not call the Ledger.
	OnValidated func(payload *protocol.Payload)
	// Abbreviate, if not nil, returns the form in which an own payload is broadcast. Expand then restores a payload
	// from its author in place, before any check. If it reports false, the payload is fetched like a lost one.
	Abbreviate func(payload *protocol.Payload) *protocol.Payload
	Expand     func(payload *protocol.Payload) bool
}

// Status describes a validator's progress.
type Status struct {
	// Height is that of the last executed block.
	Epoch, View, Height uint64
	Leader              int
	// ViewChangeCount counts the views that ended by timeout since the process started.
	ViewChangeCount uint64
	PendingCount    int
	// SyncCount and TotalSyncTime cover the disk syncs since the process started.
	SyncCount     int
	TotalSyncTime time.Duration
}

// Ledger is one validator's replica of the ledger. All methods run on the event loop, and Start precedes the others.
type Ledger struct {
	// firstUnprunedHeight keeps range deletions disjoint: overlapping ones take quadratic memory in Pebble.
	firstUnprunedHeight uint64
	config              Config
	self                identity.PublicKey
	writer              writer
	peers               peerTable
	instance            *instance
	isReady             bool
	isRestored          bool
	// earlierViewChangeCount sums the view changes of the previous epochs.
	earlierViewChangeCount uint64
}

// New returns a ledger that does nothing before Start.
func New(config Config) *Ledger {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Options.ViewTimeout = cmp.Or(config.Options.ViewTimeout, DefaultViewTimeout)
	if config.GetHospitals == nil {
		config.GetHospitals = func() []membership.Hospital { return nil }
	}
	if config.OnFork == nil {
		config.OnFork = panicOnFork
	}
	if config.IsBehind == nil {
		config.IsBehind = func() bool { return false }
	}
	return &Ledger{
		config: config, self: config.Key.GetPublicKey(), writer: writer{host: config.Host, store: config.Store},
		isRestored: readRestored(config.Store),
	}
}

// Start continues from the application's state after the block at height, whose Anchor is anchor (0 and nil at
// genesis). committee is the one in force after that block. Start executes the stored finalized blocks above height
// before it returns, then runs the restart rule. The application calls it again when it installs a snapshot of a
// greater height.
func (ledger *Ledger) Start(committee *identity.Committee, height uint64, anchor []byte) {
	syncFormatVersion(ledger.config.Store)
	ledger.enterEpoch(committee, decodeAnchor(committee, height, anchor))
}

// HandleMessage applies a message whose kind IsLedger. It returns an error for input that no honest validator sends,
// and then ignores the sender's messages for banDuration.
func (ledger *Ledger) HandleMessage(from identity.PublicKey, message wire.Message) error {
	instance, now := ledger.instance, ledger.config.Host.Now()
	sender := ledger.peers.notePeer(ledger.self, from, now)
	if now.Before(sender.bannedUntil) {
		return nil
	}
	err := instance.handleMessage(from, message)
	instance.advance()
	if err != nil {
		sender.bannedUntil = now.Add(banDuration)
		return fmt.Errorf("ledger message of kind %d: %w", message.Kind, err)
	}
	return nil
}

// NotePeer records that from is alive and claims to have executed height in epoch. The claim is not trusted.
func (ledger *Ledger) NotePeer(from identity.PublicKey, epoch, height uint64) {
	peer := ledger.peers.notePeer(ledger.self, from, ledger.config.Host.Now())
	peer.recordClaim(epoch, height)
	instance := ledger.instance
	if peer.hasExecuted(instance.committee.Epoch, instance.chain.getDecidedHeight()+1) {
		instance.advance()
	}
}

// ResumeMessages tells the ledger that its owner has stopped dropping its messages. The dropped requests and pings
// reached no peer, so the ledger discards the round trips that they suggest, and retransmits at once.
func (ledger *Ledger) ResumeMessages() {
	instance := ledger.instance
	clear(instance.roundTrips.unansweredSince)
	instance.roundTrips.peak = 0
	instance.replica.Retransmit()
	instance.advance()
}

// Submit signs a payload for the current round, broadcasts it, and retries until it is finalized or its round ends.
// It is idempotent and keeps body. If the epoch ends first, the payload is signed again and gets a new digest.
// Without the key of a validator, Submit does nothing and returns the zero digest.
func (ledger *Ledger) Submit(kind protocol.PayloadKind, body []byte) wire.Digest {
	return ledger.instance.submitPayload(kind, body)
}

// ListPending returns the payloads of kind for which IsPending holds, in order of arrival.
func (ledger *Ledger) ListPending(kind protocol.PayloadKind) []wire.Digest {
	var digests []wire.Digest
	for entry := range ledger.instance.getPool().IteratePending() {
		if entry.Payload.Kind == kind {
			digests = append(digests, entry.Digest)
		}
	}
	return digests
}

// WatchPending returns a function that reports whether any payload of kind that is pending now has stayed pending.
// A payload that is rejected and received again does not count, so its sender cannot renew the wait.
func (ledger *Ledger) WatchPending(kind protocol.PayloadKind) (isAnyPending func() bool) {
	var entries []*mempool.Entry
	for _, digest := range ledger.ListPending(kind) {
		entry := ledger.instance.pool.GetEntry(digest)
		entry.IsWatched = true
		entries = append(entries, entry)
	}
	return func() bool {
		entries = slices.DeleteFunc(entries, func(entry *mempool.Entry) bool {
			return !ledger.IsPending(entry.Digest) || !ledger.instance.isHeld(entry)
		})
		return len(entries) > 0
	}
}

// IsPending reports whether digest is a received payload of the current round that is neither finalized nor found
// invalid. A payload stops being pending just before the ExecuteBlock that holds it.
func (ledger *Ledger) IsPending(digest wire.Digest) bool {
	return ledger.instance.getPool().IsPending(digest)
}

// IsReady reports whether the restart rule is complete and the highest commit that it proved is executed.
// Once true, it stays true.
func (ledger *Ledger) IsReady() bool { return ledger.isReady }

// GetStatus returns the validator's progress.
func (ledger *Ledger) GetStatus() Status {
	instance := ledger.instance
	status := Status{
		Epoch:           instance.committee.Epoch,
		View:            instance.replica.GetView(),
		Height:          instance.chain.executed.Height,
		Leader:          instance.replica.GetLeader(),
		ViewChangeCount: ledger.earlierViewChangeCount + instance.replica.GetViewChangeCount(),
		SyncCount:       ledger.writer.syncCount,
		TotalSyncTime:   ledger.writer.totalSyncTime,
	}
	for range instance.pool.IteratePending() {
		status.PendingCount++
	}
	return status
}

// Prune deletes the executed blocks at or below height, with their payloads.
func (ledger *Ledger) Prune(height uint64) {
	if height = min(height, ledger.instance.chain.executed.Height); height < ledger.firstUnprunedHeight {
		return
	}
	for _, table := range []string{blockTable, payloadTable, finalizedTable} {
		ledger.writer.getBatch().DeleteRange(store.NewKey(table, ledger.firstUnprunedHeight),
			store.NewKey(table, height+1))
	}
	ledger.firstUnprunedHeight = height + 1
	ledger.writer.runAfterSync(func() {})
}
