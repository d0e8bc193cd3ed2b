package mempool

import (
	"iter"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

type finalization struct{ round, height uint64 }

type authorRound struct {
	author     identity.ValidatorIndex
	round      uint64
	isSeparate bool
}

func (pool *Pool) getAuthorRound(payload *protocol.Payload) authorRound {
	return authorRound{payload.Author, payload.Round, pool.GetQuota(payload).IsSeparate}
}

// IsPending reports whether digest is held, of the current round and not finalized. It may still await validation.
func (pool *Pool) IsPending(digest wire.Digest) bool {
	entry := pool.entries[digest]
	return entry != nil && pool.isEntryPending(entry)
}

func (pool *Pool) isEntryPending(entry *Entry) bool {
	return entry.Payload.Round == pool.round && pool.isAdmissible(entry.Payload, entry.Digest)
}

// IteratePending yields the pending entries in order of arrival. The caller must not change the pool meanwhile.
func (pool *Pool) IteratePending() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, entry := range pool.order {
			if pool.isEntryPending(entry) && !yield(entry) {
				return
			}
		}
	}
}

// FindOldest returns the signed pending entry that arrived first, apart from those in excluded, or nil.
func (pool *Pool) FindOldest(excluded map[wire.Digest]bool) *Entry {
	for entry := range pool.IteratePending() {
		if entry.IsSigned && !excluded[entry.Digest] {
			return entry
		}
	}
	return nil
}

// SelectReferences returns the oldest signed pending payloads that fit one block. It leaves out those in ordered,
// the blocks that are not executed yet, but counts them against their authors' quotas.
// If not all fit, the members that have spent the largest part of their quotas wait.
func (pool *Pool) SelectReferences(ordered map[wire.Digest]bool) []safety.Reference {
	projected := maps.Clone(pool.authorUsage)
	chargeAuthor := func(entry *Entry) {
		used := projected[pool.getAuthorRound(entry.Payload)]
		used.addPayload(entry.Payload, 1)
		projected[pool.getAuthorRound(entry.Payload)] = used
	}
	for entry := range pool.IteratePending() {
		if ordered[entry.Digest] {
			chargeAuthor(entry)
		}
	}
	var candidates []candidate
	for entry := range pool.IteratePending() {
		quota := pool.GetQuota(entry.Payload)
		used := projected[pool.getAuthorRound(entry.Payload)]
		if !entry.IsSigned || ordered[entry.Digest] || used.isExhausted(quota) {
			continue
		}
		chargeAuthor(entry)
		added := candidate{entry: entry}
		if quota.IsMember {
			used.addPayload(entry.Payload, 1)
			added.rank = max(1000*used.payloadCount/quota.PayloadCount, 1000*used.bodyBytes/quota.BodyBytes)
		}
		candidates = append(candidates, added)
	}
	references := fillBlock(candidates)
	if len(references) == len(candidates) {
		return references
	}
	slices.SortStableFunc(candidates, func(first, second candidate) int { return first.rank - second.rank })
	return fillBlock(candidates)
}

// IsShortOfQuorum reports whether the signed pending payloads outside ordered all need a quorum of their kind, and
// complete none.
func (pool *Pool) IsShortOfQuorum(ordered map[wire.Digest]bool, quorum int) bool {
	counts := maps.Clone(pool.finalizedCounts)
	for entry := range pool.IteratePending() {
		if entry.IsSigned {
			counts[entry.Payload.Kind]++
		}
	}
	for entry := range pool.IteratePending() {
		kind := entry.Payload.Kind
		if entry.IsSigned && !ordered[entry.Digest] && (!kind.NeedsQuorum() || counts[kind] >= quorum) {
			return false
		}
	}
	return true
}

type candidate struct {
	entry *Entry
	// rank is how many thousandths of its quota a member has spent with entry. It is zero for any other author.
	rank int
}

// fillBlock returns the longest prefix of candidates that fits one block.
func fillBlock(candidates []candidate) (references []safety.Reference) {
	bodyBytes := 0
	for _, next := range candidates[:min(len(candidates), safety.MaxBlockPayloadCount)] {
		entryBytes := len(next.entry.Payload.Body)
		bodyBytes += entryBytes
		if bodyBytes > safety.MaxBlockBodyBytes {
			break
		}
		references = append(references, safety.Reference{Digest: next.entry.Digest, BodyBytes: uint32(entryBytes)})
	}
	return references
}

// MarkFinalized records that the block at height holds payload. It returns false if a leader with an up-to-date pool
// would not have ordered it: a repeat, one beyond its author's quota, or one of a future or long past round.
// SetRound then removes the entry. A payload of a future round is not recorded, so that the usage of a round depends
// only on that round's blocks, which every validator executes again after a restart.
func (pool *Pool) MarkFinalized(payload *protocol.Payload, digest wire.Digest, height uint64) bool {
	_, isRepeated := pool.finalized[digest]
	if isRepeated || payload.Round+1 < pool.round || payload.Round > pool.round {
		return false
	}
	charged := pool.getAuthorRound(payload)
	quota := pool.GetQuota(payload)
	if payload.Round < pool.round {
		// Payloads of the ended round share one quota, because a leader can invent those of any light gateway.
		charged = authorRound{round: payload.Round}
		quota = ValidatorQuota
	} else {
		pool.finalizedCounts[payload.Kind]++
	}
	used := pool.authorUsage[charged]
	isExpected := !used.isExhausted(quota)
	used.addPayload(payload, 1)
	pool.authorUsage[charged] = used
	pool.finalized[digest] = finalization{payload.Round, height}
	return isExpected
}

// GetFinalizedHeight returns the height at which digest, a payload of a recent round, was finalized.
func (pool *Pool) GetFinalizedHeight(digest wire.Digest) (height uint64, isFinalized bool) {
	record, isFinalized := pool.finalized[digest]
	return record.height, isFinalized
}

// RecordFinalizedClaim notes that peer saw digest finalized at or below height, which this validator has executed.
// It believes threshold peers. A validator that started from a snapshot learns of earlier payloads only this way.
func (pool *Pool) RecordFinalizedClaim(digest wire.Digest, peer, threshold int, height uint64) {
	entry := pool.entries[digest]
	if entry == nil || slices.Contains(entry.finalizedClaims, peer) {
		return
	}
	if entry.finalizedClaims = append(entry.finalizedClaims, peer); len(entry.finalizedClaims) == threshold {
		pool.MarkFinalized(entry.Payload, digest, height)
	}
}

// SetRound sets the round of the executed state, and drops the entries that are finalized or of an earlier round.
func (pool *Pool) SetRound(round uint64) {
	if round != pool.round {
		pool.round = round
		clear(pool.finalizedCounts)
		maps.DeleteFunc(pool.finalized, func(_ wire.Digest, record finalization) bool { return record.round+1 < round })
		maps.DeleteFunc(pool.authorUsage, func(key authorRound, _ usage) bool { return key.round < round })
	}
	pool.removeObsoleteEntries()
}
