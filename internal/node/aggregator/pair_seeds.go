package aggregator

import (
	"cmp"
	"fmt"
	"slices"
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
	// seeds is nil until the part is known.
	seeds []byte
}

func newSeedCollector(validatorCount int) seedCollector {
	return seedCollector{parts: make([]seedPart, validatorCount), hasAnnounced: make([]bool, validatorCount)}
}

// listSeeds returns the seeds of count parts from firstIndex on, cyclically, with nil for those that are unknown.
func (collector *seedCollector) listSeeds(firstIndex, count int) [][]byte {
	seeds := make([][]byte, count)
	for offset := range seeds {
		seeds[offset] = collector.getPart(firstIndex + offset).seeds
	}
	return seeds
}

func (collector *seedCollector) getPart(index int) *seedPart {
	return &collector.parts[index%len(collector.parts)]
}

// completeSeeds computes the unknown elements of seeds, which is a result of listSeeds for firstIndex.
func completeSeeds(seeds [][]byte, unmasking *mask.Unmasking, firstIndex, partCount int) error {
	errs := make([]error, len(seeds))
	parallel.ForEach(len(seeds), func(offset int) {
		if seeds[offset] == nil {
			seeds[offset], errs[offset] = unmasking.ComputePairSeeds((firstIndex + offset) % partCount)
		}
	})
	return cmp.Or(errs...)
}

// announcePairSeeds computes and broadcasts this validator's f+1 parts.
func (aggregator *Aggregator) announcePairSeeds(secrets []escrow.Scalar) {
	closure := aggregator.closure
	committee := aggregator.State.Committee
	self := int(aggregator.Self)
	seeds := aggregator.pairSeeds.listSeeds(self, committee.GetThreshold())
	startedAt := aggregator.Host.Now()
	aggregator.runWork(func() func() {
		unmasking, err := closure.Roster.Graph.NewUnmasking(closure.IsCredited, secrets, len(committee.Keys))
		if err == nil {
			err = completeSeeds(seeds, unmasking, self, len(committee.Keys))
		}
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
			for offset, computed := range seeds {
				aggregator.pairSeeds.getPart(self + offset).seeds = computed
			}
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
		part := collector.getPart(int(from) + offset)
		part.digests = append(part.digests, digest)
		isContested := slices.ContainsFunc(part.digests, func(other wire.Digest) bool { return other != digest })
		if len(part.digests) == threshold && !isContested && part.seeds == nil {
			part.seeds = part.offered
		}
	}
	if collector.unmasking != nil {
		aggregator.RequestUpdate(0)
	}
	return nil
}
