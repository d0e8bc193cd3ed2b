package light

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// follower finds what f+1 validators of the latest epoch, and so at least one honest one, state about the ledger.
type follower struct {
	host  host.Host
	peers *peers.Table
	trust *trust
	// reports holds only the latest report of each validator, which bounds the memory that a faulty one can fill.
	reports map[identity.PublicKey]*report
	// lagStart is since when f+1 validators have been beyond lagPosition, the position of the process, or zero.
	lagStart    time.Time
	lagPosition ledgerPosition
}

// ledgerPosition is how far a process has followed the events of this hospital.
type ledgerPosition struct {
	round, eventCount uint64
}

type report struct {
	*round.EventReport
	// digests holds the hash of each event that has been compared, by its index in the round.
	digests map[uint64]wire.Digest
}

func newFollower(local host.Host, table *peers.Table, trust *trust) *follower {
	return &follower{host: local, peers: table, trust: trust, reports: map[identity.PublicKey]*report{}}
}

func getEnd(events *round.EventReport) uint64 { return events.Start + uint64(len(events.Events)) }

// recordReport ignores a report that a later one has overtaken.
func (follower *follower) recordReport(from identity.PublicKey, received *round.EventReport) {
	last := follower.reports[from]
	if last == nil || cmp.Or(cmp.Compare(received.Round, last.Round), cmp.Compare(getEnd(received),
		getEnd(last.EventReport))) >= 0 {
		follower.reports[from] = &report{received, map[uint64]wire.Digest{}}
	}
}

// findEvent returns the confirmed event at index in the round with roundNumber, or nil.
func (follower *follower) findEvent(roundNumber, index uint64) *round.Event {
	committee := follower.trust.verifier.GetCommittee()
	counts := map[wire.Digest]int{}
	for _, key := range committee.Keys {
		stated := follower.reports[key]
		if stated == nil || stated.Round != roundNumber || index < stated.Start ||
			index-stated.Start >= uint64(len(stated.Events)) {
			continue
		}
		event := &stated.Events[index-stated.Start]
		digest, isHashed := stated.digests[index]
		if !isHashed {
			digest = hashEvent(event)
			stated.digests[index] = digest
		}
		counts[digest]++
		if counts[digest] == committee.GetThreshold() {
			return event
		}
	}
	return nil
}

// hasReported reports whether validator has stated the first eventCount events of the round with roundNumber.
func (follower *follower) hasReported(validator identity.PublicKey, roundNumber, eventCount uint64) bool {
	stated := follower.reports[validator]
	return stated != nil && stated.Round == roundNumber && getEnd(stated.EventReport) >= eventCount
}

// getClaimedRound returns the latest round that an honest validator is known to have reached.
func (follower *follower) getClaimedRound() uint64 {
	committee := follower.trust.verifier.GetCommittee()
	rounds := make([]uint64, len(committee.Keys))
	for index, key := range committee.Keys {
		rounds[index] = follower.peers.GetStatus(key).Round
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-committee.GetThreshold()]
}

// updateLag needs no phase, because each change of the phase is an event.
func (follower *follower) updateLag(own ledgerPosition) {
	isAhead := func(status peers.Status) bool {
		return status.Round > own.round || status.Round == own.round && status.Height > own.eventCount
	}
	switch {
	case !follower.peers.IsConfirmed(follower.trust.verifier.GetCommittee(), isAhead):
		follower.lagStart = time.Time{}
	case follower.lagStart.IsZero() || own != follower.lagPosition:
		follower.lagStart = follower.host.Now()
		follower.lagPosition = own
	}
}

// hasLagged reports whether the process has lacked the next event for more than timeout.
func (follower *follower) hasLagged(timeout time.Duration) bool {
	return !follower.lagStart.IsZero() && follower.host.Now().Sub(follower.lagStart) > timeout
}
