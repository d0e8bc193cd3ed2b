package ledger

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/wire"
)

// Ping is the value of KindPing.
type Ping struct {
	_ struct{} `cbor:",toarray"`
	// SentAt is the time since the asking validator entered the epoch or started.
	SentAt time.Duration
}

// Pong is the value of KindPong.
type Pong struct {
	_    struct{} `cbor:",toarray"`
	Ping Ping
	// SyncTime is how long the sender's disk currently takes for a sync.
	SyncTime time.Duration
}

// roundTripMeter measures the round trip to each validator, with the two syncs of a proposal and a vote. A ping takes
// the payload lane and a pong the consensus lane, so they wait in the same queues as a payload and the vote for it.
type roundTripMeter struct {
	origin, pingedAt time.Time
	// roundTrips holds the latest measurement, and unansweredSince the time of the first ping after it, or zero.
	// Both are by validator index.
	roundTrips      []time.Duration
	unansweredSince []time.Time
	// latestAnswered holds the SentAt of the latest ping that each validator has answered.
	latestAnswered []time.Duration
	// peak is the highest quorum round trip of the recent past, and was last reached at peakAt.
	peak   time.Duration
	peakAt time.Time
}

func newRoundTripMeter(validatorCount int, now time.Time) roundTripMeter {
	return roundTripMeter{
		origin:          now,
		roundTrips:      make([]time.Duration, validatorCount),
		unansweredSince: make([]time.Time, validatorCount),
		latestAnswered:  make([]time.Duration, validatorCount),
	}
}

// getQuorumRoundTrip returns the q-th smallest round trip. q validators are honest, so faulty ones cannot raise it
// above the longest honest one. An unanswered ping counts with its age, so the result grows as soon as a queue does.
// It needs no upper limit: no leader can be elected while no quorum answers, and the next pongs end an outage's effect.
func (meter *roundTripMeter) getQuorumRoundTrip(quorum int, now time.Time) time.Duration {
	roundTrips := slices.Clone(meter.roundTrips)
	for index, since := range meter.unansweredSince {
		if !since.IsZero() {
			roundTrips[index] = max(roundTrips[index], now.Sub(since))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[quorum-1]
}

// MeasureRoundTrip returns the q-th smallest of the latest round trips, without the pings that are unanswered. It sends
// new pings if the last ones are older than maxAge, because an idle or fast ledger sends none.
func (ledger *Ledger) MeasureRoundTrip(maxAge time.Duration) time.Duration {
	instance := ledger.instance
	if now := instance.host.Now(); now.Sub(instance.roundTrips.pingedAt) >= maxAge {
		instance.sendPings(now)
	}
	return slices.Sorted(slices.Values(instance.roundTrips.roundTrips))[instance.committee.GetQuorum()-1]
}

// updatePeak makes peak the highest quorum round trip of the last holdTime. The next pong after a queue has
// drained is fast, but the leader's step that waited for that queue is still in progress.
func (meter *roundTripMeter) updatePeak(quorum int, now time.Time, holdTime time.Duration) {
	current := meter.getQuorumRoundTrip(quorum, now)
	if current >= meter.peak || now.Sub(meter.peakAt) >= holdTime {
		meter.peak = current
		meter.peakAt = now
	}
}

func (instance *instance) sendPings(now time.Time) {
	meter := &instance.roundTrips
	meter.pingedAt = now
	for index, since := range meter.unansweredSince {
		if since.IsZero() && index != instance.self {
			meter.unansweredSince[index] = now
		}
	}
	ping := consensus.NewMessage(KindPing, instance.committee.Epoch, Ping{SentAt: now.Sub(meter.origin)})
	ping = ping.WithPriority(wire.PriorityUrgent)
	host.Broadcast(instance.host, instance.committee.Keys, instance.ledger.self, ping)
}

func (instance *instance) handlePing(sender int, ping *Ping) error {
	syncTime := instance.writer.measureSyncTime(instance.ledger.config.Options.ViewTimeout)
	instance.send(instance.committee.Keys[sender], KindPong, Pong{Ping: *ping, SyncTime: syncTime})
	return nil
}

// handlePong trusts the times in pong, because a faulty sender can choose its round trip by waiting anyway.
func (instance *instance) handlePong(sender int, pong *Pong) error {
	meter := &instance.roundTrips
	if pong.Ping.SentAt < meter.latestAnswered[sender] {
		return nil // A replaced connection can deliver its pings long after an outage.
	}
	elapsed := instance.host.Now().Sub(meter.origin)
	meter.latestAnswered[sender] = min(pong.Ping.SentAt, elapsed) // SentAt may be from before a restart.
	linkTime := elapsed - pong.Ping.SentAt
	meter.roundTrips[sender] = max(linkTime+2*pong.SyncTime, 0)
	meter.unansweredSince[sender] = time.Time{}
	if sender == instance.replica.GetLeader() {
		instance.checkLeaderRoundTrip(linkTime)
	}
	return nil
}
