package mempool

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var largestBody = make([]byte, protocol.MaxPayloadBodyBytes)

// addValid offers a payload whose digest is identifier, and returns whether the pool holds it.
func addValid(pool *Pool, identifier int, payload protocol.Payload, sender int) (wire.Digest, bool) {
	digest := wire.Digest{byte(identifier), byte(identifier >> 8)}
	if entry := pool.AddPayload(&payload, digest, sender, time.Time{}); entry != nil {
		pool.AcceptEntry(entry, true)
	}
	return digest, pool.GetEntry(digest) != nil
}

func TestRounds(t *testing.T) {
	pool := NewPool(0, 5)
	digests := make(map[uint64]wire.Digest)
	for round := uint64(4); round <= 7; round++ {
		digest, isHeld := addValid(pool, int(round), protocol.Payload{Round: round, Author: 1}, 1)
		if digests[round] = digest; isHeld != (round == 5 || round == 6) || pool.IsPending(digest) != (round == 5) {
			t.Errorf("round %d: isHeld=%t, IsPending=%t", round, isHeld, pool.IsPending(digest))
		}
	}
	if pool.SetRound(6); pool.GetEntry(digests[5]) != nil || !pool.IsPending(digests[6]) {
		t.Error("SetRound did not drop round 5 and release round 6")
	}
}

func TestRelayedPayloadIsHeldOnlyInItsRound(t *testing.T) {
	pool := NewPool(0, 5)
	for round := uint64(4); round <= 7; round++ {
		_, isHeld := addValid(pool, int(round), protocol.Payload{Round: round, Author: 2}, 1)
		if isHeld != (round == 5) {
			t.Errorf("round %d: isHeld=%t, expected true only in round 5", round, isHeld)
		}
	}
}

func TestFinalizedPayloadIsNotReadmitted(t *testing.T) {
	pool, payload := NewPool(0, 1), protocol.Payload{Round: 1}
	digest, _ := addValid(pool, 1, payload, 1)
	if !pool.MarkFinalized(&payload, digest, 3) || pool.MarkFinalized(&payload, digest, 4) {
		t.Fatal("MarkFinalized must accept a payload once")
	}
	pool.SetRound(1)
	if _, isHeld := addValid(pool, 1, payload, 2); isHeld {
		t.Fatal("a finalized payload was admitted")
	}
}

func TestFinalizedClaimsNeedDistinctPeers(t *testing.T) {
	pool := NewPool(0, 1)
	digest, _ := addValid(pool, 1, protocol.Payload{Round: 1}, 1)
	for _, peer := range []int{1, 1, 2} {
		if pool.RecordFinalizedClaim(digest, peer, 2, 9); pool.IsPending(digest) != (peer == 1) {
			t.Fatalf("IsPending after the claim of peer %d is %t", peer, pool.IsPending(digest))
		}
	}
}

func TestQuotaIsPerSenderAndYieldsToBlocks(t *testing.T) {
	pool, payload := NewPool(0, 1), protocol.Payload{Round: 1, Author: 1}
	for identifier := range QuotaPayloadCount + 1 {
		if _, isHeld := addValid(pool, identifier, payload, 1); isHeld != (identifier < QuotaPayloadCount) {
			t.Fatalf("payload %d: isHeld=%t", identifier, isHeld)
		}
	}
	if _, isHeld := addValid(pool, 1000, payload, 2); !isHeld {
		t.Fatal("the author's flood blocks another validator's forward")
	}
	for _, bodyBytes := range []uint32{1, 0} {
		pool.SetRequired(map[wire.Digest]uint32{{0xff, 0xff}: bodyBytes})
		if _, isHeld := addValid(pool, 0xffff, payload, 1); isHeld != (bodyBytes == 0) {
			t.Fatalf("an empty payload that a block lists with %d bytes: isHeld=%t", bodyBytes, isHeld)
		}
	}
	if pool.SetRequired(nil); pool.GetEntry(wire.Digest{0xff, 0xff}) != nil {
		t.Fatal("a payload beyond the quota outlives its block")
	}
}

// Whatever arrives, memory stays within the quotas, and blocks that fit the limits drain the pool.
func TestPoolIsBoundedAndDrains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := NewPool(0, 1)
		heldBytes := map[account]int{}
		for identifier := range rapid.IntRange(0, 100).Draw(t, "payloadCount") {
			bodyBytes := rapid.SampledFrom([]int{0, 300, 1 << 20, len(largestBody)}).Draw(t, "bodyBytes")
			payload := protocol.Payload{
				Round:  1,
				Author: identity.ValidatorIndex(rapid.Uint16Range(0, 3).Draw(t, "author")),
				Body:   largestBody[:bodyBytes],
			}
			sender := rapid.IntRange(1, 3).Draw(t, "sender")
			charged := account{sender: sender, isRelayed: sender != int(payload.Author)}
			_, isHeld := addValid(pool, identifier, payload, sender)
			if isHeld != (heldBytes[charged] < QuotaBodyBytes) {
				t.Fatalf("isHeld=%t with %d bytes of %+v in the pool", isHeld, heldBytes[charged], charged)
			}
			if isHeld {
				heldBytes[charged] += bodyBytes
			}
		}
		for height := uint64(1); pool.FindOldest(nil) != nil; height++ {
			references, blockBytes := pool.SelectReferences(nil), 0
			for _, reference := range references {
				blockBytes += int(reference.BodyBytes)
				if !pool.MarkFinalized(pool.GetEntry(reference.Digest).Payload, reference.Digest, height) {
					t.Fatalf("height %d holds a payload beyond its author's quota", height)
				}
			}
			if pool.SetRound(1); len(references) == 0 || blockBytes > safety.MaxBlockBodyBytes {
				t.Fatalf("height %d has %d references of %d bytes", height, len(references), blockBytes)
			}
		}
		for charged, used := range pool.senderUsage {
			if used != (usage{}) {
				t.Fatalf("an empty pool charges %+v to %+v", used, charged)
			}
		}
	})
}

func TestRelayedPayloadsLeaveTheSendersOwnQuota(t *testing.T) {
	const sender = 1
	pool := NewPool(0, 1)
	for identifier := range QuotaPayloadCount {
		addValid(pool, identifier, protocol.Payload{Round: 1, Author: 2}, sender)
	}
	_, isHeld := addValid(pool, QuotaPayloadCount, protocol.Payload{Round: 1, Author: sender}, sender)
	if !isHeld || pool.CanRelay(sender) {
		t.Fatalf("isHeld=%t and CanRelay=%t, expected true and false", isHeld, pool.CanRelay(sender))
	}
}

// Nobody can verify a standby's signature of an ended round, so a leader can name any standby as the author.
func TestPayloadsOfAnEndedRoundShareOneQuota(t *testing.T) {
	pool := NewPool(0, 2)
	for index := range QuotaPayloadCount + 1 {
		author := identity.ValidatorIndex(identity.HospitalIndex(index % 60).GetStandby())
		digest := wire.Digest{byte(index), byte(index >> 8)}
		isExpected := pool.MarkFinalized(&protocol.Payload{Round: 1, Author: author}, digest, 1)
		if isExpected != (index < QuotaPayloadCount) {
			t.Fatalf("MarkFinalized returns %t for payload %d of a quota of %d", isExpected, index, QuotaPayloadCount)
		}
	}
}

func TestFloodOfMembersDoesNotFillTheNextBlock(t *testing.T) {
	const (
		validator    = 1
		honestMember = 100
		bodyBytes    = 32 << 10
		payloadCount = 16
	)
	pool := NewPool(0, 1)
	pool.GetQuota = func(payload *protocol.Payload) Quota {
		return Quota{
			PayloadCount: payloadCount, BodyBytes: payloadCount * bodyBytes, IsMember: payload.Author != validator,
		}
	}
	body := make([]byte, bodyBytes)
	addPayloads := func(author, count int) (digests []wire.Digest) {
		for index := range count {
			payload := protocol.Payload{Round: 1, Author: identity.ValidatorIndex(author), Body: body}
			digest, _ := addValid(pool, author*payloadCount+index, payload, author)
			digests = append(digests, digest)
		}
		return digests
	}
	for member := 4; member < 4+2*safety.MaxBlockBodyBytes/(payloadCount*bodyBytes); member++ {
		addPayloads(member, payloadCount)
	}
	memberDigests := addPayloads(honestMember, 4)
	expected := append(addPayloads(validator, payloadCount), memberDigests...)
	var selected []wire.Digest
	for _, reference := range pool.SelectReferences(nil) {
		if slices.Contains(expected, reference.Digest) {
			selected = append(selected, reference.Digest)
		}
	}
	if !slices.Equal(selected, expected) {
		t.Errorf("the block has %d honest payloads, expected %d in each author's order", len(selected), len(expected))
	}
}
