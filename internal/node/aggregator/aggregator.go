// Package aggregator derives a round's aggregate and next model from its finalized batches and recovery messages.
//
// Three lines of work overlap and then meet: the sum of this validator's shards (shards.go), the masked
// sum decoded from the shard sums (decode.go, sum_digests.go), and the masks (unmask.go). Validators divide their
// expansion (stripes.go) and exchange the unmasked parts (stripe_exchange.go).
package aggregator

import (
	"log/slog"
	"sync"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// Config holds the dependencies of an Aggregator.
type Config struct {
	Host      host.Host
	Ledger    deadline.Ledger
	Peers     *peers.Table
	Custodian *custody.Custodian
	Artifacts *artifact.Cache
	State     *round.State
	Logger    *slog.Logger
	// CountRelayedBytes is relay.Assembler.CountReceivedBytes.
	CountRelayedBytes func(batch *round.Batch) (sizeBytes int, isFound bool)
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

	ownSum   shardSummer
	decoding sumCollector
	// pendingShares holds, by validator index, the first recovery message that arrived before it was ordered.
	pendingShares [][]byte
	// attemptedMessageCount recovery messages were ordered at the last attempt to recover the secrets, and
	// hasNewShares is set if pendingShares has grown since.
	attemptedMessageCount int
	hasNewShares          bool
	isRecovering          bool
	// seed is protocol.Result.Seed. It is set together with masks.
	seed wire.Digest
	// masks is nil until the secrets are recovered. isExpanding is set while a stripe of their sum is being expanded.
	masks       *prg.MaskSet
	stripes     []*stripe
	isExpanding bool
	// unmaskingCount workers are adding maskedSum to a stripe.
	unmaskingCount int
	stripeFetcher  *transfer.Fetcher
	// isFalseSource marks the validators that have sent another stripe than they announced.
	isFalseSource map[identity.PublicKey]bool
	// lateRequestCount counts the requests for stripes after the round's result.
	lateRequestCount int
	// maskedSum is nil until it is decoded. publish overwrites it. model is the round's model.
	maskedSum      []uint32
	model          inputArtifact
	optimizerState inputArtifact
	isPublishing   bool
	// vote is set from the sync of its artifacts until its submission.
	vote        *protocol.Result
	isAbandoned bool
}

// New returns the aggregator of config.State.
func New(config Config) *Aggregator {
	validatorCount := len(config.State.Committee.Keys)
	var secret wire.Digest
	config.Host.ReadRandom(secret[:])
	aggregator := &Aggregator{
		Config:        config,
		pendingShares: make([][]byte, validatorCount),
		stripes:       newStripes(config.State.Layout.ParameterCount),
		isFalseSource: map[identity.PublicKey]bool{},
		decoding: sumCollector{
			getDecoder: sync.OnceValue(func() *dispersal.SumDecoder {
				return config.State.Layout.NewSumDecoder(secret)
			}),
			received:      make([]receivedSum, validatorCount),
			announcements: make([]protocol.ShardSumDigest, validatorCount),
		},
	}
	aggregator.decoding.sumFetcher = transfer.NewFetcher(aggregator.getInbox(wire.KindShardSum))
	aggregator.stripeFetcher = transfer.NewFetcher(aggregator.getInbox(wire.KindStripe))
	aggregator.StripeServer = &StripeServer{
		host: config.Host, roundNumber: config.State.Domain.Round, committee: config.State.Committee,
		contents: make([][]byte, len(aggregator.stripes)), isServed: make([]bool, validatorCount),
	}
	aggregator.ownSum.fetcher = aggregator.newFetcher()
	return aggregator
}

// Update starts whatever the ledger's state and the finished work now allow.
func (aggregator *Aggregator) Update() {
	if aggregator.closure == nil {
		if aggregator.closure = aggregator.State.GetClosure(); aggregator.closure != nil {
			aggregator.closedAt = aggregator.Host.Now()
			aggregator.releaseShares()
		}
	}
	aggregator.updateShardSum()
	aggregator.updateCandidate()
	aggregator.updateDecoding()
	aggregator.updateSumRequests()
	// A validator whose ledger lags fetches the stripes before it has executed the close.
	hasStripes := aggregator.updateStripes()
	if aggregator.closure != nil {
		aggregator.updateUnmasking()
		aggregator.updateResult(hasStripes)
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
