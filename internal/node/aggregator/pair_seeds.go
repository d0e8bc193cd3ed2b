package aggregator

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// maxSeedPause limits the wait for announcements, which is otherwise as long as the own f+1 parts took.
const maxSeedPause = 250 * time.Millisecond

// seedCollector shares among the validators the key agreements between credited members and dropouts, in one part for
// each validator. A validator computes the f+1 parts from its own index on, and broadcasts their digests and the seeds
// of the first. It takes a peer's seeds only if all f+1 validators of that part, and so an honest one, have announced
// their digest. It computes the parts that are unknown after a short pause itself.
type seedCollector struct {
	// parts and hasAnnounced are by validator index.
	parts        []seedPart
	hasAnnounced []bool
	// unmasking is set from the end of the first f+1 parts until the work on the others starts, by resumeAt.
	unmasking *mask.Unmasking
	resumeAt  time.Time
}

type seedPart struct {
	// offered holds the unverified seeds from the validator with the part's index.
	offered []byte
	// digests holds that of offered and those from the f validators before that one, in order of arrival.
	digests []wire.Digest
	// seeds is nil until the part is known. Workers read and write it too.
	seeds atomic.Pointer[[]byte]
}

func newSeedCollector(validatorCount int) seedCollector {
	return seedCollector{parts: make([]seedPart, validatorCount), hasAnnounced: make([]bool, validatorCount)}
}

// completeParts returns the seeds of count parts from firstIndex on, cyclically, and computes those that are unknown.
func completeParts(parts []seedPart, unmasking *mask.Unmasking, firstIndex, count int) ([][]byte, error) {
	seeds := make([][]byte, count)
	errs := make([]error, count)
	parallel.ForEach(count, func(offset int) {
		index := (firstIndex + offset) % len(parts)
		if known := parts[index].seeds.Load(); known != nil {
			seeds[offset] = *known
			return
		}
		seeds[offset], errs[offset] = unmasking.ComputePairSeeds(index)
		parts[index].seeds.Store(&seeds[offset])
	})
	return seeds, cmp.Or(errs...)
}

// announcePairSeeds computes and broadcasts this validator's f+1 parts.
func (aggregator *Aggregator) announcePairSeeds(secrets []escrow.Scalar) {
	closure := aggregator.closure
	committee := aggregator.State.Committee
	parts := aggregator.pairSeeds.parts
	startedAt := aggregator.Host.Now()
	aggregator.runWork(func() func() {
		unmasking, err := closure.Roster.Graph.NewUnmasking(closure.IsCredited, secrets, len(parts))
		if err != nil {
			return func() { aggregator.logUnmaskingError(err) }
		}
		seeds, err := completeParts(parts, unmasking, int(aggregator.Self), committee.GetThreshold())
		if err != nil {
			return func() { aggregator.logUnmaskingError(err) }
		}
		announcement := protocol.PairSeeds{Round: closure.Roster.Domain.Round, Seeds: seeds[0]}
		for _, other := range seeds[1:] {
			announcement.NextDigests = append(announcement.NextDigests, wire.HashBytes(other))
		}
		roundSeed := closure.ComputeSeed(secrets)
		return func() {
			aggregator.seed = roundSeed
			aggregator.pairSeeds.unmasking = unmasking
			if !slices.Contains(closure.IsCredited, false) || len(announcement.Seeds) > protocol.MaxPairSeedBytes {
				return
			}
			host.Broadcast(aggregator.Host, committee.Keys, committee.Keys[aggregator.Self],
				wire.NewMessage(wire.KindPairSeeds, announcement).WithPriority(wire.PriorityRound))
			now := aggregator.Host.Now()
			aggregator.pairSeeds.resumeAt = now.Add(min(now.Sub(startedAt), maxSeedPause))
		}
	})
}

// updatePairSeeds derives the masks once the pause is over, or every connected peer has announced its parts.
func (aggregator *Aggregator) updatePairSeeds() {
	collector := &aggregator.pairSeeds
	if collector.unmasking == nil {
		return
	}
	pause := collector.resumeAt.Sub(aggregator.Host.Now())
	for index, key := range aggregator.State.Committee.Keys {
		isAwaited := index != int(aggregator.Self) && !collector.hasAnnounced[index]
		if pause > 0 && isAwaited && aggregator.Peers.IsConnected(key) {
			aggregator.RequestUpdate(pause)
			return
		}
	}
	aggregator.deriveMasks(collector.unmasking)
	collector.unmasking = nil
}

// HandlePairSeeds records the first announcement of validator from.
func (aggregator *Aggregator) HandlePairSeeds(from identity.ValidatorIndex, announcement *protocol.PairSeeds) error {
	collector := &aggregator.pairSeeds
	threshold := aggregator.State.Committee.GetThreshold()
	if len(announcement.NextDigests) != threshold-1 {
		return fmt.Errorf("len(NextDigests)=%d, expected %d", len(announcement.NextDigests), threshold-1)
	}
	if collector.hasAnnounced[from] {
		return nil
	}
	collector.hasAnnounced[from] = true
	collector.parts[from].offered = announcement.Seeds
	digests := append([]wire.Digest{wire.HashBytes(announcement.Seeds)}, announcement.NextDigests...)
	for offset, digest := range digests {
		part := &collector.parts[(int(from)+offset)%len(collector.parts)]
		part.digests = append(part.digests, digest)
		isContested := slices.ContainsFunc(part.digests, func(other wire.Digest) bool { return other != digest })
		if len(part.digests) == threshold && !isContested {
			part.seeds.CompareAndSwap(nil, &part.offered)
		}
	}
	aggregator.updatePairSeeds()
	return nil
}
