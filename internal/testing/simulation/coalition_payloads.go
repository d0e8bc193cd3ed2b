package simulation

import (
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

// distribution selects which validators get a payload of a burst.
type distribution string

const (
	toAll    distribution = "the same to all"
	toEach   distribution = "a different one to each"
	toVictim distribution = "to one victim"
	// toQuorum reaches the coalition, and as few random other validators as complete a quorum.
	toQuorum distribution = "to a random quorum"
)

// burst is a series of valid payloads without any use, with which the members spend their ledger quotas.
type burst struct {
	*coalition
	distribution distribution
	round        uint64
	// Each step sends one payload, and steps are interval apart. If that is 0, each author sends all its own at once.
	interval time.Duration
	authors  []burstAuthor
}

type burstAuthor struct {
	*validator
	remainingCount, bodyBytes int
}

func (coalition *coalition) startBurst(random *rand.Rand) {
	world := coalition.world
	started := &burst{
		coalition:    coalition,
		distribution: drawElement(random, toAll, toEach, toEach, toVictim, toVictim, toQuorum, toQuorum),
		round:        uint64(len(world.history.rounds)) + drawElement[uint64](random, 0, 0, 0, 0, 0, 0, 0, 1),
	}
	if started.distribution == toQuorum || random.IntN(8) == 0 {
		started.interval = drawDuration(random, world.schedule.MaxLatency/2, 4*world.schedule.MaxLatency)
	}
	count := drawElement(random, 1+random.IntN(128), mempool.QuotaPayloadCount-12+random.IntN(16))
	bodyBytes := drawElement(random, 0, 0, 1<<random.IntN(10))
	for _, member := range coalition.members {
		started.authors = append(started.authors, burstAuthor{member, count, bodyBytes})
	}
	if random.Float64() < coalition.plan.intensity/2 && !coalition.hasSentLargeBurst &&
		world.schedule.getSlowestLink() == 0 {
		coalition.hasSentLargeBurst = true
		started.enlargePayloads(random)
	}
	delay := drawElement(random, 0, drawDuration(random, time.Millisecond, time.Second),
		time.Duration(random.Int64N(int64(world.schedule.Settings.SubmitTimeout))))
	world.count("bursts: " + string(started.distribution))
	world.printTrace("coalition: after %v, %d payloads of %d bytes each (first author: %d) for round %d, %s, %v apart",
		delay, count, bodyBytes, started.authors[0].bodyBytes, started.round, started.distribution, started.interval)
	world.RunAfter(delay, started.sendNext)
}

// enlargePayloads makes the burst spend about one quota of bytes, in the largest payloads or in many.
func (burst *burst) enlargePayloads(random *rand.Rand) {
	first := &burst.authors[0]
	switch {
	case burst.interval > 0:
		for index := range burst.authors {
			burst.authors[index].bodyBytes = mempool.QuotaBodyBytes / mempool.QuotaPayloadCount
		}
	case burst.distribution == toEach:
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
	burst.world.RunAfter(burst.interval, burst.sendNext)
}

// drawRecipientGroups returns the sets of validators that get the same payloads.
func (burst *burst) drawRecipientGroups() [][]*validator {
	switch burst.distribution {
	case toEach:
		return slices.Collect(slices.Chunk(burst.drawOthers(burst.random), 1))
	case toVictim:
		return [][]*validator{burst.plan.victims[:1]}
	case toQuorum:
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
	for chunk := range slices.Chunk(payloads, max(1, protocol.MaxPayloadBodyBytes/2/max(1, author.bodyBytes))) {
		message := consensus.NewMessage(ledger.KindPayloads, committee.Epoch, chunk)
		for _, recipient := range recipients {
			if recipient == author.validator {
				recipient.receive(recipient, message)
			} else {
				author.injectMessage(recipient, message, 0)
			}
		}
	}
}

// drawBody returns a valid body that no other payload has: one of exactly bodyBytes, or a notice if that is too few.
func (burst *burst) drawBody(bodyBytes int) (protocol.PayloadKind, []byte) {
	const minRecoveryBytes = 32
	if bodyBytes < minRecoveryBytes {
		kind := drawElement(burst.random, protocol.PayloadRosterNotice, protocol.PayloadDropoutNotice,
			protocol.PayloadIdleNotice, protocol.PayloadFailureNotice)
		return kind, wire.Encode(protocol.Notice{UnixMillis: int64(burst.payloadCount)})
	}
	recovery := protocol.Recovery{Shares: make([]byte, bodyBytes)}
	recovery.Shares = recovery.Shares[len(wire.Encode(recovery))-bodyBytes:]
	binary.LittleEndian.PutUint64(recovery.Shares, uint64(burst.payloadCount))
	return protocol.PayloadRecovery, wire.Encode(recovery)
}
