package peers

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// Echo is what the sender of a heartbeat knows about the recipient.
type Echo struct {
	_ struct{} `cbor:",toarray"`
	// IsHeard states that the sender has received a heartbeat of the recipient within ContactTimeout.
	IsHeard bool
	// OwnSlotCount and RemoteSlotCount are what the recipient's gateway has used of its limits in Status.Phase.
	OwnSlotCount, RemoteSlotCount int
}

// IsReachable reports whether peer is this process, or whether messages have recently passed in both directions.
func (table *Table) IsReachable(peer identity.PublicKey) bool {
	return table.isReachableAt(peer, table.host.Now())
}

func (table *Table) isReachableAt(peer identity.PublicKey, now time.Time) bool {
	last := table.records[peer]
	return peer == table.self || last.status.Echo.IsHeard && now.Sub(last.receivedAt) < table.GetContactTimeout()
}

// IsHeardByQuorum reports whether a quorum of committee is reachable.
func (table *Table) IsHeardByQuorum(committee *identity.Committee) bool {
	now := table.host.Now()
	count := 0
	for _, key := range committee.Keys {
		if table.isReachableAt(key, now) {
			count++
		}
	}
	return count >= committee.GetQuorum()
}

// HasEchoQuorum reports whether a quorum of committee has stated within ContactTimeout that it hears this process.
// Unlike IsHeardByQuorum, it holds while a restarted peer sends its initial status.
func (table *Table) HasEchoQuorum(committee *identity.Committee) bool {
	return table.hasQuorumSince(committee, ContactTimeout, func(peer record) time.Time { return peer.echoedAt })
}

// GetReceiveRate returns the rate that validator states for its downlink. An unknown one counts as unlimited.
func (table *Table) GetReceiveRate(validator identity.PublicKey) host.Rate {
	if rate := host.Rate(table.records[validator].status.ReceiveBytesPerSecond); rate > 0 {
		return rate
	}
	return math.MaxInt64
}

// GetQuorumReceiveRate returns the rate that the downlinks of a quorum reach, a reachable one if possible.
// f validators cannot move the result out of the range of the honest ones.
func (table *Table) GetQuorumReceiveRate(committee *identity.Committee) host.Rate {
	var rates, reachableRates []host.Rate
	for _, key := range committee.Keys {
		rates = append(rates, table.GetReceiveRate(key))
		if table.IsReachable(key) {
			reachableRates = append(reachableRates, table.GetReceiveRate(key))
		}
	}
	if len(reachableRates) >= committee.GetQuorum() {
		rates = reachableRates
	}
	slices.Sort(rates)
	return rates[len(rates)-committee.GetQuorum()]
}

// FindSlowestSendRate returns the lowest Status.SlowestSendBytesPerSecond that f+1 validators confirm for round.
// Without one, the rate is unlimited.
func (table *Table) FindSlowestSendRate(committee *identity.Committee, round uint64) host.Rate {
	rates := slices.Repeat([]host.Rate{math.MaxInt64}, len(committee.Keys))
	for index, key := range committee.Keys {
		status := table.records[key].status
		if rate := host.Rate(status.SlowestSendBytesPerSecond); status.Round == round && rate > 0 {
			rates[index] = rate
		}
	}
	slices.Sort(rates)
	return rates[committee.GetThreshold()-1]
}

// CountUsedSlots returns the largest count of this gateway's used slots that f+1 validators state for phase of round.
func (table *Table) CountUsedSlots(
	committee *identity.Committee, round uint64, phase protocol.Phase, isRemote bool,
) int {
	counts := make([]int, len(committee.Keys))
	for index, key := range committee.Keys {
		switch status := table.records[key].status; {
		case status.Round != round || status.Phase != phase:
		case isRemote:
			counts[index] = status.Echo.RemoteSlotCount
		default:
			counts[index] = status.Echo.OwnSlotCount
		}
	}
	slices.Sort(counts)
	return counts[len(counts)-committee.GetThreshold()]
}
