// Package repair fetches k verified shards of finalized batches from the validators.
package repair

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// Config holds the dependencies of a Fetcher.
type Config struct {
	Host          host.Host
	Round         *round.Context
	TimeoutFactor host.TimeoutFactor
	// IsReachable is that of transfer.Inbox.
	IsReachable func(source identity.PublicKey) bool
	// FirstIndex is the validator that is asked first. It should differ between processes, to spread their load.
	FirstIndex int
	// RunWork is Host.Go, followed by a call of Fetcher.Update.
	RunWork func(work func() (completion func()))
	// UseShards runs outside the event loop. shards is by validator index, and at least k of them are not nil.
	UseShards func(batch *round.Batch, shards [][]uint32) (completion func())
}

// Fetcher serves one round. It verifies what a transfer.Fetcher brings.
type Fetcher struct {
	Config
	requests    *transfer.Fetcher
	collections map[wire.Digest]*collection
	// isFaulty marks the validators that have sent an invalid shard. They are not asked again.
	isFaulty       []bool
	completedCount int
}

// collection holds the shards of one batch. Its slices are by validator index.
type collection struct {
	batch   *round.Batch
	request wire.Message
	// sourceIndexes lists the signers of batch first. Within the fault limit, k of them are honest and connected.
	sourceIndexes []int
	// isReceived marks the shards that are valid or being checked.
	isReceived []bool
	// shards is nil once k of them are valid.
	shards     [][]uint32
	validCount int
}

// NewFetcher returns a fetcher with no batch.
func NewFetcher(config Config) *Fetcher {
	inbox := transfer.Inbox{
		Host: config.Host, TimeoutFactor: config.TimeoutFactor, Kind: wire.KindShardResponse,
		IsReachable: config.IsReachable, FaultLimit: config.Round.Layout.RowCount - 1,
	}
	return &Fetcher{
		Config:      config,
		requests:    transfer.NewFetcher(inbox),
		collections: map[wire.Digest]*collection{},
		isFaulty:    make([]bool, len(config.Round.Committee.Keys)),
	}
}

// Update fetches the shards of batches, and cancels the fetches of all others.
func (fetcher *Fetcher) Update(batches []*round.Batch) {
	maps.DeleteFunc(fetcher.collections, func(digest wire.Digest, _ *collection) bool {
		return !slices.ContainsFunc(batches, func(batch *round.Batch) bool { return batch.Digest == digest })
	})
	var items []transfer.Item
	for _, batch := range batches {
		if fetcher.collections[batch.Digest] == nil {
			fetcher.collections[batch.Digest] = fetcher.newCollection(batch)
		}
		if collected := fetcher.collections[batch.Digest]; collected.shards != nil {
			items = append(items, fetcher.newItem(collected))
		}
	}
	fetcher.requests.Update(items...)
}

// HasReceivedSince is that of transfer.Fetcher.
func (fetcher *Fetcher) HasReceivedSince(since time.Time) bool {
	return fetcher.requests.HasReceivedSince(since)
}

func (fetcher *Fetcher) newCollection(batch *round.Batch) *collection {
	count := len(fetcher.isFaulty)
	var signers, others []int
	for offset := range count {
		if index := (fetcher.FirstIndex + offset) % count; batch.IsSignedBy(identity.ValidatorIndex(index)) {
			signers = append(signers, index)
		} else {
			others = append(others, index)
		}
	}
	reference := protocol.ShardReference{Round: fetcher.Round.Domain.Round, Batch: batch.Digest}
	return &collection{
		batch:         batch,
		request:       wire.NewMessage(wire.KindShardRequest, reference),
		sourceIndexes: append(signers, others...),
		isReceived:    make([]bool, count),
		shards:        make([][]uint32, count),
	}
}

func (fetcher *Fetcher) newItem(collected *collection) transfer.Item {
	layout := fetcher.Round.Layout
	item := transfer.Item{
		ID: collected.batch.Digest, Request: collected.request,
		SizeBytes: layout.GetShardLength() * field.ElementSize, NeededCount: layout.RowCount,
	}
	// After many repairs, redundant requests for the last ones add little, and keep timeouts out of the close bound.
	if fetcher.completedCount >= layout.RowCount {
		item.RedundantCount = layout.RowCount
	}
	for _, index := range collected.sourceIndexes {
		if collected.isReceived[index] {
			item.ReceivedCount++
		} else if !fetcher.isFaulty[index] {
			item.Sources = append(item.Sources, fetcher.Round.Committee.Keys[index])
		}
	}
	return item
}

// HandleResponse keeps the shard of validator index if it passes both the root and the fingerprint check.
func (fetcher *Fetcher) HandleResponse(index identity.ValidatorIndex, response *protocol.ShardReference, body []byte) {
	if len(fetcher.collections) == 0 {
		return
	}
	// A late answer for another batch shows that the link is slow, and not cut.
	fetcher.requests.HandleAnswer(fetcher.Round.Committee.Keys[index], response.Batch)
	collected := fetcher.collections[response.Batch]
	if collected == nil {
		return
	}
	// An empty body says that the source lacks the shard.
	if len(body) == 0 || fetcher.isFaulty[index] || collected.shards == nil || collected.isReceived[index] {
		return
	}
	collected.isReceived[index] = true
	fetcher.RunWork(func() func() {
		err := fetcher.Round.CheckShard(&collected.batch.Certificate.Manifest, int(index), body, response.Proof)
		return func() {
			if err != nil {
				collected.isReceived[index] = false
				fetcher.isFaulty[index] = true
			} else if fetcher.collections[response.Batch] == collected {
				fetcher.addShard(collected, int(index), field.AsVector[uint32](body))
			}
		}
	})
}

func (fetcher *Fetcher) addShard(collected *collection, index int, shard []uint32) {
	shards := collected.shards
	if shards == nil {
		return
	}
	shards[index] = shard
	collected.validCount++
	if collected.validCount == fetcher.Round.Layout.RowCount {
		collected.shards = nil
		fetcher.completedCount++
		fetcher.RunWork(func() func() { return fetcher.UseShards(collected.batch, shards) })
	}
}
