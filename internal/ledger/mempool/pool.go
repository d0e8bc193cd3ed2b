// Package mempool holds the payloads of one epoch between their arrival and their finalization. It has no I/O or clock.
//
// Two quotas bound it. Memory is charged to the peer that delivered a payload, in one account for the peer's own
// payloads and one for those that it relays, so no other author can displace its own. Ledger space is charged to the
// author when a payload is finalized, so all validators agree on when an author is exhausted. Every valid payload is
// therefore finalized, or dropped by all validators alike.
package mempool

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// The quota of each account's pending payloads, and of each author's finalized payloads in one round.
// An honest author makes about 60 payloads in a round, of which one may have the maximum size. The count leaves room
// for its notices, shares and vote after 192 certificates of its gateway, 96 of its relay and 64 governance actions.
const (
	QuotaPayloadCount = 384
	QuotaBodyBytes    = 3 * protocol.MaxPayloadBodyBytes
)

// The quota of a standby gateway, which orders only the certificates of one hospital. It adds to the close bound.
const (
	StandbyQuotaPayloadCount = QuotaPayloadCount / 3
	StandbyQuotaBodyBytes    = QuotaBodyBytes / 6
)

// The most batches of one account whose certificates fit the quota of a validator and of a light gateway.
const (
	MaxBatchCount      = 64
	MaxLightBatchCount = 16
)

// Quota limits the payloads of one account. The last payload may exceed BodyBytes.
type Quota struct {
	PayloadCount, BodyBytes int
	// IsSeparate marks the second quota of an author that has two.
	IsSeparate bool
	// IsMember marks the quota of a member, whose payloads yield to others when a block is full.
	IsMember bool
}

// ValidatorQuota applies to a validator's own payloads, and again to those that it relays.
var ValidatorQuota = Quota{PayloadCount: QuotaPayloadCount, BodyBytes: QuotaBodyBytes}

// NoSender is the sender of a payload that came from outside the committee. It has no quota.
const NoSender = -1

// account identifies one quota of pending payloads.
type account struct {
	sender                int
	isRelayed, isSeparate bool
}

type usage struct{ payloadCount, bodyBytes int }

func (used *usage) addPayload(payload *protocol.Payload, sign int) {
	used.payloadCount += sign
	used.bodyBytes += sign * len(payload.Body)
}

func (used usage) isExhausted(quota Quota) bool {
	return used.payloadCount >= quota.PayloadCount || used.bodyBytes >= quota.BodyBytes
}

// Entry is a payload in the pool. Callers must not modify Payload.
type Entry struct {
	Payload   *protocol.Payload
	Digest    wire.Digest
	ArrivedAt time.Time
	// IsValid is true once the body is valid and known to be its author's, which suffices for a vote.
	IsValid bool
	// IsSigned is true once the signature is known to be valid too, so that any other validator accepts the payload.
	IsSigned bool
	// The next fields belong to the caller: whether it submitted the payload, whether a validation is in progress,
	// and when it last announced it.
	IsOwn, IsQueued bool
	AnnouncedAt     time.Time
	// IsWatched also belongs to the caller, whose notice waits for the payload.
	IsWatched bool

	// account is nil while the entry is held only for a block.
	account *account
	// deliveries lists the copies until one is verified. The digest excludes the signature,
	// so a copy with a forged signature must not displace the others.
	deliveries []delivery
	// rejectedCount is the length of the prefix of deliveries whose signatures are wrong. They stay listed, so that
	// each sender has one attempt and faulty senders cannot take turns to keep the entry pending.
	rejectedCount int
	// finalizedClaims lists the peers that reported the payload as finalized.
	finalizedClaims []int
}

type delivery struct {
	sender    int
	signature identity.Signature
}

// GetSender returns the validator that delivered the signature in Payload. The entry must not be IsSigned.
func (entry *Entry) GetSender() int { return entry.deliveries[entry.rejectedCount].sender }

// HasUnverifiedCopyFrom reports whether a signature that sender has delivered awaits its verdict.
func (entry *Entry) HasUnverifiedCopyFrom(sender int) bool {
	return !entry.IsSigned && slices.ContainsFunc(entry.deliveries[entry.rejectedCount:], func(other delivery) bool {
		return other.sender == sender
	})
}

// Pool is the set of payloads that one validator holds.
type Pool struct {
	// GetQuota returns the quota of the author of payload. By default that is ValidatorQuota.
	GetQuota func(payload *protocol.Payload) Quota

	self        int
	round       uint64
	entries     map[wire.Digest]*Entry
	order       []*Entry // by arrival
	senderUsage map[account]usage
	required    map[wire.Digest]uint32 // body sizes of the payloads that blocks need
	finalized   map[wire.Digest]finalization
	authorUsage map[authorRound]usage
	// finalizedCounts covers the current round.
	finalizedCounts map[protocol.PayloadKind]int
}

// NewPool returns the empty pool of validator self, which has no quota as a sender.
func NewPool(self int, round uint64) *Pool {
	return &Pool{
		GetQuota: func(*protocol.Payload) Quota { return ValidatorQuota },
		self:     self, round: round, entries: make(map[wire.Digest]*Entry),
		senderUsage: make(map[account]usage), finalizedCounts: make(map[protocol.PayloadKind]int),
		finalized: make(map[wire.Digest]finalization), authorUsage: make(map[authorRound]usage),
	}
}

// AddPayload admits a payload that a block requires, or one of the current or next round that fits the quotas.
// It returns the entry if it is new. The caller then validates it and calls AcceptEntry or RejectEntry.
func (pool *Pool) AddPayload(payload *protocol.Payload, digest wire.Digest, sender int, now time.Time) *Entry {
	charged := account{sender: sender, isRelayed: sender != int(payload.Author)}
	charged.isSeparate = !charged.isRelayed && pool.GetQuota(payload).IsSeparate
	canCharge := pool.canCharge(payload, charged) && pool.isAdmissible(payload, digest)
	entry, isKnown := pool.entries[digest]
	if !isKnown {
		if !canCharge && !pool.isRequired(payload, digest) {
			return nil
		}
		entry = &Entry{Payload: payload, Digest: digest, ArrivedAt: now, AnnouncedAt: now}
		pool.entries[digest], pool.order = entry, append(pool.order, entry)
	}
	if canCharge && entry.account == nil {
		entry.account = &charged
		pool.chargeAccount(entry, 1)
	}
	isRepeated := func(other delivery) bool { return other.sender == sender || other.signature == payload.Signature }
	if !entry.IsSigned && !slices.ContainsFunc(entry.deliveries, isRepeated) {
		entry.deliveries = append(entry.deliveries, delivery{sender, payload.Signature})
	}
	if isKnown {
		return nil
	}
	return entry
}

func (pool *Pool) canCharge(payload *protocol.Payload, charged account) bool {
	// A payload of the next round stays until this round ends. If an honest relay were charged for it, a faulty
	// author could keep that relay from passing on the certificates for which its notice waits.
	if charged.sender == NoSender || payload.Round > pool.round && charged.isRelayed {
		return false
	}
	quota := ValidatorQuota
	if !charged.isRelayed {
		quota = pool.GetQuota(payload)
	}
	return charged.sender == pool.self || !pool.senderUsage[charged].isExhausted(quota)
}

// CanRelay reports whether the pool has room for another author's payload from the validator sender.
func (pool *Pool) CanRelay(sender int) bool {
	return !pool.senderUsage[account{sender: sender, isRelayed: true}].isExhausted(ValidatorQuota)
}

func (pool *Pool) chargeAccount(entry *Entry, sign int) {
	used := pool.senderUsage[*entry.account]
	used.addPayload(entry.Payload, sign)
	pool.senderUsage[*entry.account] = used
}

// AcceptEntry records that entry is valid, and whether its signature is known to be.
func (pool *Pool) AcceptEntry(entry *Entry, isSigned bool) {
	if entry.IsValid, entry.IsSigned = true, isSigned; isSigned {
		entry.deliveries = nil
	}
}

// RejectEntry removes an invalid entry. If only its signature was wrong and another copy has arrived,
// it keeps the entry with that copy's signature and returns true; the caller then validates it again.
func (pool *Pool) RejectEntry(entry *Entry, isSignatureInvalid bool) bool {
	if isSignatureInvalid && len(entry.deliveries) > entry.rejectedCount+1 {
		entry.rejectedCount++
		payload := *entry.Payload
		payload.Signature = entry.deliveries[entry.rejectedCount].signature
		entry.Payload = &payload
		return true
	}
	pool.removeEntries(func(other *Entry) bool { return other == entry })
	return false
}

// SetRequired replaces the set of payloads, with their body sizes, that the pool admits and keeps whatever the quotas.
func (pool *Pool) SetRequired(bodySizes map[wire.Digest]uint32) {
	pool.required = bodySizes
	pool.removeObsoleteEntries()
}

// GetEntry returns the entry of digest, or nil.
func (pool *Pool) GetEntry(digest wire.Digest) *Entry { return pool.entries[digest] }

func (pool *Pool) isRequired(payload *protocol.Payload, digest wire.Digest) bool {
	bodyBytes, isListed := pool.required[digest]
	return isListed && int(bodyBytes) == len(payload.Body)
}

func (pool *Pool) isAdmissible(payload *protocol.Payload, digest wire.Digest) bool {
	_, isFinalized := pool.finalized[digest]
	return !isFinalized && (payload.Round == pool.round || payload.Round == pool.round+1) &&
		!pool.authorUsage[pool.getAuthorRound(payload)].isExhausted(pool.GetQuota(payload))
}

func (pool *Pool) removeObsoleteEntries() {
	pool.removeEntries(func(entry *Entry) bool {
		return !pool.isRequired(entry.Payload, entry.Digest) &&
			(entry.account == nil || !pool.isAdmissible(entry.Payload, entry.Digest))
	})
}

func (pool *Pool) removeEntries(shouldRemove func(*Entry) bool) {
	pool.order = slices.DeleteFunc(pool.order, func(entry *Entry) bool {
		if !shouldRemove(entry) {
			return false
		}
		delete(pool.entries, entry.Digest)
		if entry.account != nil {
			pool.chargeAccount(entry, -1)
		}
		return true
	})
}
