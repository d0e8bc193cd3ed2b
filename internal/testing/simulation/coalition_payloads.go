package simulation

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Distribution selects which validators get a payload of a burst.
type Distribution string

// Distributions.
const (
	ToAll    Distribution = "the same to all"
	ToEach   Distribution = "a different one to each"
	ToVictim Distribution = "to one victim"
	// ToQuorum reaches the coalition, and as few random other validators as complete a quorum.
	ToQuorum Distribution = "to a random quorum"
)

// burst is a series of valid payloads without any use, with which the members spend their ledger quotas.
type burst struct {
	*coalition
	distribution Distribution
	round        uint64
	// Each step sends one payload, and steps are interval apart. If that is 0, each author sends all its own at once.
	interval time.Duration
	authors  []burstAuthor
	// lastDigest and sentAt describe the last payload that was sent.
	lastDigest wire.Digest
	sentAt     time.Duration
}

type burstAuthor struct {
	*validator
	remainingCount, bodyBytes int
}

func (coalition *coalition) startBurst(random *rand.Rand) {
	world := coalition.world
	started := &burst{
		coalition:    coalition,
		distribution: drawElement(random, ToAll, ToEach, ToEach, ToVictim, ToVictim, ToQuorum, ToQuorum),
		round:        uint64(len(world.history.rounds)) + drawElement[uint64](random, 0, 0, 0, 0, 0, 0, 0, 1),
	}
	started.distribution = cmp.Or(world.schedule.BurstDistribution, started.distribution)
	if started.distribution == ToQuorum || random.IntN(8) == 0 {
		started.interval = drawDuration(random, world.schedule.MaxLatency/4, 2*world.schedule.MaxLatency)
	}
	count := 1 + random.IntN(128)
	if random.Float64() < coalition.plan.intensity {
		count = mempool.QuotaPayloadCount - 12 + random.IntN(16)
	}
	bodyBytes := drawElement(random, 0, 0, 1<<random.IntN(10))
	for _, member := range coalition.members {
		started.authors = append(started.authors, burstAuthor{member, count, bodyBytes})
	}
	isLarge := random.Float64() < coalition.plan.intensity*2/3 && world.schedule.getSlowestLink() == 0
	delay := world.drawBurstDelay(random)
	if started.interval > 0 {
		delay = 0
	}
	begin := func() {
		if isLarge && !coalition.hasSentLargeBurst && started.round == uint64(len(world.history.rounds)) {
			coalition.hasSentLargeBurst = true
			started.enlargePayloads(random)
		}
		world.count("bursts: " + string(started.distribution))
		world.printTrace("coalition: %d payloads of %d bytes each (first author: %d) for round %d, %s, %v apart",
			count, bodyBytes, started.authors[0].bodyBytes, started.round, started.distribution, started.interval)
		started.sendNext()
	}
	round := world.history.getCurrentRound()
	if started.distribution == ToVictim && round.roster != nil && round.closedAt == 0 && random.IntN(4) > 0 {
		coalition.plan.beginAimedBurst = begin
	} else {
		world.RunAfter(delay, begin)
	}
}

// precedeCertificate starts the burst that is aimed at the next batch of site, if any. A real coalition would predict
// that batch from earlier rounds. Here its countersignature waits instead, until site announces the burst to its peers.
func (coalition *coalition) precedeCertificate(signer *actor, site *validator) {
	plan := coalition.plan
	if plan.beginAimedBurst == nil || site != plan.victims[0] {
		return
	}
	signer.RunAfter(0, plan.beginAimedBurst)
	plan.beginAimedBurst = nil
	earliest := signer.Elapsed + ledger.DefaultViewTimeout/2
	for coalition.announcementTimes[site] < earliest && signer.Elapsed < earliest+ledger.DefaultViewTimeout {
		signer.sleep(signer.schedule.MaxLatency / 2)
	}
	signer.sleep(signer.schedule.MaxLatency / 2)
}

// drawBurstDelay aims at the honest payloads, which come at the start of a phase, at its deadline and after its
// grace period. A payload that only one validator has reaches the others after half a view timeout.
func (world *world) drawBurstDelay(random *rand.Rand) time.Duration {
	lead := ledger.DefaultViewTimeout/2 + time.Duration(random.Int64N(int64(ledger.DefaultViewTimeout/2)))
	if world.history.getCurrentRound().closedAt > 0 {
		return 0
	}
	deadline := time.Duration(world.schedule.Settings.SubmitTimeout)
	return drawElement(random, 0, lead, deadline-lead, deadline+time.Duration(world.schedule.Settings.GracePeriod)-lead)
}

// enlargePayloads makes the burst spend about one quota of bytes, in the largest payloads or in many.
func (burst *burst) enlargePayloads(random *rand.Rand) {
	first := &burst.authors[0]
	switch {
	case burst.interval > 0:
		for index := range burst.authors {
			burst.authors[index].bodyBytes = mempool.QuotaBodyBytes / mempool.QuotaPayloadCount
		}
	case burst.distribution == ToEach:
		first.bodyBytes = protocol.MaxPayloadBodyBytes / first.remainingCount
	default:
		first.bodyBytes = protocol.MaxPayloadBodyBytes >> drawElement(random, 0, 0, random.IntN(8))
		first.remainingCount = mempool.QuotaBodyBytes / first.bodyBytes
	}
}

// sendNext gives the next author its turn, until all are done or the round has ended.
func (burst *burst) sendNext() {
	if len(burst.authors) == 0 || uint64(len(burst.world.history.rounds)) > burst.round {
		return
	}
	// A block with the payloads of two different quorums would get no certificate.
	isLastPending := burst.sentAt > 0 && !burst.world.history.getCurrentRound().isOrdered[burst.lastDigest] &&
		burst.world.Elapsed-burst.sentAt < 4*ledger.DefaultViewTimeout
	if burst.distribution == ToQuorum && (isLastPending || len(burst.world.result.CommitTimes) == 0) {
		burst.world.RunAfter(burst.interval, burst.sendNext)
		return
	}
	author := burst.authors[0]
	burst.authors = burst.authors[1:]
	count := author.remainingCount
	if burst.interval > 0 && count > 1 {
		count = 1
		author.remainingCount--
		burst.authors = append(burst.authors, author)
	}
	for _, recipients := range burst.drawRecipientGroups() {
		burst.sendPayloads(author, count, recipients)
	}
	burst.sentAt = burst.world.Elapsed
	burst.plan.isCensorshipDeferred = false
	burst.world.RunAfter(burst.interval, burst.sendNext)
}

// drawRecipientGroups returns the sets of validators that get the same payloads.
func (burst *burst) drawRecipientGroups() [][]*validator {
	switch burst.distribution {
	case ToEach:
		return slices.Collect(slices.Chunk(burst.drawOthers(burst.random), 1))
	case ToVictim:
		return [][]*validator{burst.plan.victims[:1]}
	case ToQuorum:
		others := burst.drawOthers(burst.random)
		omittedCount := len(burst.world.validators) - burst.world.history.getCurrentCommittee().GetQuorum()
		return [][]*validator{slices.Concat(burst.members, others[min(omittedCount, len(others)):])}
	default:
		return [][]*validator{burst.world.validators}
	}
}

func (burst *burst) sendPayloads(author burstAuthor, count int, recipients []*validator) {
	committee := burst.world.history.getCurrentCommittee()
	index := committee.FindIndex(author.key.GetPublicKey())
	if index < 0 {
		return
	}
	payloads := make([]protocol.Payload, count)
	for position := range payloads {
		payload := &payloads[position]
		*payload = protocol.Payload{Epoch: committee.Epoch, Round: burst.round, Author: identity.ValidatorIndex(index)}
		payload.Kind, payload.Body = burst.drawBody(author.bodyBytes)
		burst.signPayload(author.validator, payload)
	}
	burst.lastDigest = payloads[count-1].ComputeDigest(committee.Ledger)
	for chunk := range slices.Chunk(payloads, max(1, protocol.MaxPayloadBodyBytes/2/max(1, author.bodyBytes))) {
		message := consensus.NewMessage(ledger.KindPayloads, committee.Epoch, chunk)
		for _, recipient := range recipients {
			// The coalition controls the time and order of arrival, so these messages have no random latency.
			if !burst.world.isPartitioned(author.validator, recipient) {
				recipient.receive(author.validator, message)
			}
		}
	}
}

// drawBody returns a valid body that no other payload has: one of exactly bodyBytes, or a notice if that is too few.
func (burst *burst) drawBody(bodyBytes int) (protocol.PayloadKind, []byte) {
	const minRecoveryBytes = 32
	if bodyBytes < minRecoveryBytes {
		kind := drawElement(burst.random, protocol.PayloadRosterNotice, protocol.PayloadDropoutNotice,
			protocol.PayloadIdleNotice, protocol.PayloadFailureNotice, protocol.PayloadEarlyNotice)
		return kind, wire.Encode(protocol.Notice{UnixMillis: int64(burst.payloadCount)})
	}
	recovery := protocol.Recovery{Shares: make([]byte, bodyBytes)}
	recovery.Shares = recovery.Shares[len(wire.Encode(recovery))-bodyBytes:]
	binary.LittleEndian.PutUint64(recovery.Shares, uint64(burst.payloadCount))
	return protocol.PayloadRecovery, wire.Encode(recovery)
}
