// Package repair fetches k verified shards of finalized batches from the validators.
//
// Each source has one request outstanding, and gets the next when it answers. So fast sources serve most shards, and a
// slow or silent one delays nothing: once the others are idle, they are asked for the same batch.
package repair

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

const (
	// retryInterval is the least time between two requests to one source for one shard.
	retryInterval = time.Second
	// maxDoublingCount bounds how often a source's timeout doubles.
	maxDoublingCount = 4
)

// Config holds the dependencies of a Fetcher.
type Config struct {
	Host          host.Host
	Round         *round.Context
	TimeoutFactor host.TimeoutFactor
	// RunWork is Host.Go, followed by a call of Fetcher.Update.
	RunWork func(work func() (completion func()))
	// UseShards runs outside the event loop. shards is by validator index, and at least k of them are not nil.
	UseShards func(batch *round.Batch, shards [][]uint32) (completion func())
}

// Fetcher serves one round.
type Fetcher struct {
	Config
	fetches []*fetch
	// sources is by validator index.
	sources []source
}

// fetch collects the shards of one batch. Its slices are by validator index.
type fetch struct {
	batch      *round.Batch
	startedAt  time.Time
	isSigner   []bool
	isChecking []bool
	askedAt    []time.Time
	// shards is nil once the fetch is complete or canceled.
	shards [][]uint32
	// validCount shards have arrived, and awaitedCount are requested or being checked.
	validCount, awaitedCount int
}

type source struct {
	// awaited is the fetch of the outstanding request, or nil.
	awaited *fetch
	// doublingCount never decreases. An answer that is only queued on a slow link would otherwise be requested again
	// and again, until the copies fill that link.
	doublingCount int
	// isFaulty is set once the source has sent an invalid shard. It is not asked again, so it wastes no more bytes.
	isFaulty bool
}

// NewFetcher returns a fetcher with no batch.
func NewFetcher(config Config) *Fetcher {
	return &Fetcher{Config: config, sources: make([]source, len(config.Round.Committee.Keys))}
}

// Update fetches the shards of batches, and cancels the fetches of all others.
func (fetcher *Fetcher) Update(batches []*round.Batch) {
	fetcher.setBatches(batches)
	if len(batches) == 0 {
		return
	}
	for index := range fetcher.sources {
		from := &fetcher.sources[index]
		if from.awaited != nil && fetcher.isRequestLost(index) {
			from.doublingCount = min(from.doublingCount+1, maxDoublingCount)
			from.clearRequest()
		}
		if from.awaited == nil && !from.isFaulty {
			fetcher.sendRequest(index)
		}
	}
}

func (fetcher *Fetcher) setBatches(batches []*round.Batch) {
	var fetches []*fetch
	for _, batch := range batches {
		work := fetcher.findFetch(batch.Digest)
		if work == nil {
			work = fetcher.newFetch(batch)
		}
		fetches = append(fetches, work)
	}
	for _, work := range fetcher.fetches {
		if !slices.Contains(fetches, work) {
			work.shards = nil
		}
	}
	fetcher.fetches = fetches
}

func (fetcher *Fetcher) newFetch(batch *round.Batch) *fetch {
	count := len(fetcher.sources)
	work := &fetch{
		batch:      batch,
		startedAt:  fetcher.Host.Now(),
		isChecking: make([]bool, count),
		askedAt:    make([]time.Time, count),
		shards:     make([][]uint32, count),
	}
	for index := range count {
		work.isSigner = append(work.isSigner, batch.IsSignedBy(identity.ValidatorIndex(index)))
	}
	return work
}

func (fetcher *Fetcher) findFetch(digest wire.Digest) *fetch {
	for _, work := range fetcher.fetches {
		if work.batch.Digest == digest {
			return work
		}
	}
	return nil
}

func (from *source) clearRequest() {
	from.awaited.awaitedCount--
	from.awaited = nil
}

// computeTimeout returns the time in which a slow source can answer a request of every validator.
func (fetcher *Fetcher) computeTimeout() time.Duration {
	sizeBytes := len(fetcher.sources) * fetcher.Round.Layout.GetShardLength() * field.ElementSize
	return fetcher.TimeoutFactor.Scale(retryInterval) + host.ComputeSlowLinkTime(sizeBytes)
}

func (fetcher *Fetcher) isRequestLost(index int) bool {
	from := &fetcher.sources[index]
	age := fetcher.Host.Now().Sub(from.awaited.askedAt[index])
	return age > fetcher.computeTimeout()<<from.doublingCount
}

func (fetcher *Fetcher) sendRequest(index int) {
	work := fetcher.selectFetch(index)
	if work == nil {
		return
	}
	fetcher.sources[index].awaited = work
	work.awaitedCount++
	work.askedAt[index] = fetcher.Host.Now()
	reference := protocol.ShardReference{Round: fetcher.Round.Domain.Round, Batch: work.batch.Digest}
	fetcher.Host.Send(fetcher.Round.Committee.Keys[index], wire.NewMessage(wire.KindShardRequest, reference))
}

// selectFetch returns the first fetch with fewer than k shards received or requested, which keeps few of them in
// memory. If there is none, it returns the one with the fewest, or nil.
func (fetcher *Fetcher) selectFetch(index int) (selected *fetch) {
	for _, work := range fetcher.fetches {
		count := work.validCount + work.awaitedCount
		switch {
		case !fetcher.mayAsk(work, index):
		case count < fetcher.Round.Layout.RowCount:
			return work
		case selected == nil || count < selected.validCount+selected.awaitedCount:
			selected = work
		}
	}
	return selected
}

// mayAsk prefers the signers of the batch. Within the fault limit, k of them are honest and connected.
func (fetcher *Fetcher) mayAsk(work *fetch, index int) bool {
	now := fetcher.Host.Now()
	if !work.lacksShard(index) || now.Sub(work.askedAt[index]) < retryInterval {
		return false
	}
	return work.isSigner[index] || now.Sub(work.startedAt) > fetcher.computeTimeout()
}

// HandleResponse keeps the requested shard of validator index if it passes both the root and the fingerprint check.
func (fetcher *Fetcher) HandleResponse(index identity.ValidatorIndex, response *protocol.ShardReference, body []byte) {
	from := &fetcher.sources[index]
	if from.awaited != nil && from.awaited.batch.Digest == response.Batch {
		from.clearRequest()
	}
	work := fetcher.findFetch(response.Batch)
	// An empty body says that the source lacks the shard.
	if len(body) == 0 || from.isFaulty || work == nil || !work.isExpected(int(index)) {
		return
	}
	work.awaitedCount++
	work.isChecking[index] = true
	fetcher.RunWork(func() func() {
		err := fetcher.Round.CheckShard(&work.batch.Certificate.Manifest, int(index), body, response.Proof)
		return func() {
			work.awaitedCount--
			work.isChecking[index] = false
			if err != nil {
				from.isFaulty = true
				return
			}
			fetcher.addShard(work, int(index), field.AsVector[uint32](body))
		}
	})
}

func (work *fetch) isExpected(index int) bool {
	return work.lacksShard(index) && !work.askedAt[index].IsZero()
}

func (work *fetch) lacksShard(index int) bool {
	return work.shards != nil && work.shards[index] == nil && !work.isChecking[index]
}

func (fetcher *Fetcher) addShard(work *fetch, index int, shard []uint32) {
	shards := work.shards
	if shards == nil {
		return
	}
	shards[index] = shard
	work.validCount++
	if work.validCount == fetcher.Round.Layout.RowCount {
		work.shards = nil
		fetcher.RunWork(func() func() { return fetcher.UseShards(work.batch, shards) })
	}
}
