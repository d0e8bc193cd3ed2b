// Package aggregator derives a round's aggregate and next model from its finalized batches and recovery messages.
//
// Three lines of work overlap and then meet: the sum of this validator's shards (shards.go, running_sum.go), the masked
// sum decoded from the shard sums (blocks.go, decode.go), and the masks (unmask.go, expansion.go). Validators divide
// the columns of the code into stripes (stripes.go, quota.go), and exchange the unmasked ones (stripe_exchange.go).
package aggregator

import (
	"log/slog"
	"sync"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// Config holds the dependencies of an Aggregator.
type Config struct {
	// Host has a clock that slows down in an overload, so that timeouts add no transfers to it. Statistics does not.
	Host        host.Host
	GetWallTime func() time.Time
	Ledger      deadline.Ledger
	Peers       *peers.Table
	Custodian   *custody.Custodian
	Artifacts   *artifact.Cache
	State       *round.State
	Logger      *slog.Logger
	// CountRelayedBytes is relay.Assembler.CountReceivedBytes.
	CountRelayedBytes func(batch *round.Batch) (sizeBytes int, isFound bool)
	// CheckClosure reports whether the own shares may leave, and otherwise whether a loss of data prevents that.
	CheckClosure func() (isConfirmed, isDisputed bool)
	// Statistics receives the times of the aggregator's steps.
	Statistics *protocol.RoundStatistics
	// Self is this validator's index.
	Self identity.ValidatorIndex
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
	// TimeoutFactor multiplies local timeouts and retry intervals.
	TimeoutFactor host.TimeoutFactor
}

// Aggregator serves one round. It may outlive the round, to finish the artifacts that a quorum finished first.
type Aggregator struct {
	Config
	StripeServer *StripeServer
	// closure is nil until the close is finalized.
	closure  *round.Closure
	closedAt time.Time
	// jobCount counts the work in progress outside the event loop, and progressAt is when the last of it ended.
	jobCount   int
	progressAt time.Time

	shardLength int
	stripes     []*stripe
	// packing is nil until its first use.
	packing *model.Packing
	quotas  quotaTable
	ownSum  shardSummer

	// announcements is by validator index. unannouncedAt is the last time at which fewer than k+f covered all batches.
	announcements []protocol.ShardSumDigest
	unannouncedAt time.Time
	// announcedAt holds the time of each validator's last announcement or repetition.
	announcedAt []time.Time
	// missingSumsRequestedAt is the last time of requestMissingSums, and sumRequestedAt that of any peer's request.
	missingSumsRequestedAt, sumRequestedAt time.Time
	// block is nil while no columns are needed.
	block *block
	// readyAt is when the quota's columns and the secrets were known, and idleAt when its masks were too, or zero.
	readyAt, idleAt time.Time
	// getDecoder draws on this validator's secret randomness, because the batch challenges are public by now.
	getDecoder func() *dispersal.SumDecoder
	sumFetcher *transfer.Fetcher
	// provenSources sent right sums for the last block, so they are asked before sumSources. Both hold indexes.
	provenSources, sumSources []int

	// heldRecovery has the own shares until CheckClosure confirms their closure.
	heldRecovery *protocol.Recovery
	// pendingShares holds, by validator index, the first recovery message that arrived before it was ordered.
	pendingShares [][]byte
	// attemptedMessageCount recovery messages were ordered at the last attempt to recover the secrets, and
	// hasNewShares is set if pendingShares has grown since.
	attemptedMessageCount int
	hasNewShares          bool
	isRecovering          bool
	// seed is protocol.Result.Seed. It is set together with masks.
	seed wire.Digest
	// masks is nil until the secrets are recovered, and expansion while none is in progress.
	masks         maskExpander
	expansion     *expansion
	stripeFetcher *transfer.Fetcher
	// isFalseSource marks the validators that have sent another stripe than they announced.
	isFalseSource map[identity.PublicKey]bool
	// lateRequestCount counts the requests for stripes after the round's result.
	lateRequestCount int
	// model is the round's model.
	model          inputArtifact
	optimizerState inputArtifact
	assembly       aggregateAssembly
	isPublishing   bool
	// vote is set until its submission, which waits for the hashes and syncs of unsyncedCount artifacts.
	unsyncedCount int
	vote          *protocol.Result
	isAbandoned   bool
}

// New returns the aggregator of config.State.
func New(config Config) *Aggregator {
	validatorCount := len(config.State.Committee.Keys)
	var secret wire.Digest
	config.Host.ReadRandom(secret[:])
	aggregator := &Aggregator{
		Config:        config,
		pendingShares: make([][]byte, validatorCount),
		shardLength:   config.State.Layout.GetShardLength(),
		stripes:       newStripes(config.State.Layout, countStripes(config.State)),
		isFalseSource: map[identity.PublicKey]bool{},
		announcements: make([]protocol.ShardSumDigest, validatorCount),
		announcedAt:   make([]time.Time, validatorCount),
		getDecoder: sync.OnceValue(func() *dispersal.SumDecoder {
			return config.State.Layout.NewSumDecoder(secret)
		}),
	}
	aggregator.updateQuotas()
	sumInbox := aggregator.getInbox(wire.KindShardSum)
	sumInbox.FaultLimit = config.State.Layout.RowCount - 1
	aggregator.sumFetcher = transfer.NewFetcher(sumInbox)
	aggregator.stripeFetcher = transfer.NewFetcher(aggregator.getInbox(wire.KindStripe))
	aggregator.StripeServer = &StripeServer{
		host: config.Host, roundNumber: config.State.Domain.Round, committee: config.State.Committee,
		contents: make([][]byte, len(aggregator.stripes)), servedCounts: make([]int, validatorCount),
	}
	aggregator.ownSum.fetcher = aggregator.newFetcher()
	return aggregator
}

// Update starts whatever the ledger's state and the finished work now allow.
func (aggregator *Aggregator) Update() {
	aggregator.updateQuotas()
	if aggregator.closure == nil {
		if aggregator.closure = aggregator.State.GetClosure(); aggregator.closure != nil {
			aggregator.closedAt = aggregator.Host.Now()
			aggregator.prepareShares()
		}
	}
	aggregator.releaseShares()
	aggregator.updateShardSum()
	aggregator.updateBlock()
	// A validator whose ledger lags fetches the stripes before it has executed the close.
	aggregator.updateStripes()
	aggregator.updateSumRequests()
	if aggregator.closure != nil {
		aggregator.updateUnmasking()
		aggregator.updateResult()
	} else if aggregator.hasSentSum() {
		aggregator.loadInputs() // The uploads appear to be over, so their memory and the disk are free.
	}
}

// hasEnded reports whether the ledger has gone on to a later round. Only the artifacts are then still of use.
func (aggregator *Aggregator) hasEnded() bool {
	return aggregator.State.Result != nil || aggregator.isAbandoned
}

// IsMakingProgress reports whether a stripe is on its way, or work is running or has ended within timeout.
func (aggregator *Aggregator) IsMakingProgress(timeout time.Duration) bool {
	isWorking := aggregator.jobCount > 0 || aggregator.Host.Now().Sub(aggregator.progressAt) < timeout
	return isWorking || aggregator.isFetchingStripes()
}

// submit hands a payload to the ledger, unless the round has ended.
func (aggregator *Aggregator) submit(kind protocol.PayloadKind, body any) {
	if !aggregator.hasEnded() {
		aggregator.Ledger.Submit(kind, wire.Encode(body))
	}
}

// Abandon stops all submissions, when a snapshot has replaced the round.
func (aggregator *Aggregator) Abandon() { aggregator.isAbandoned = true }

func (aggregator *Aggregator) beginJob() (endJob func()) {
	aggregator.jobCount++
	return func() {
		aggregator.jobCount--
		aggregator.progressAt = aggregator.Host.Now()
		aggregator.RequestUpdate(0)
	}
}

// runWork is Host.Go for work that counts as progress.
func (aggregator *Aggregator) runWork(work func() (completion func())) {
	endJob := aggregator.beginJob()
	aggregator.Host.Go(func() func() {
		completion := work()
		return func() {
			completion()
			endJob()
		}
	})
}
