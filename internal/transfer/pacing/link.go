// Package pacing shares a process's wide-area link between its connections, so that data waits at its senders, where
// priorities apply and transfers can be canceled, and not in the network's queues, where it would delay votes.
//
// Each direction has a token bucket (bucket.go). That of the uplink admits the chunks that an Outflow writes. That of
// the downlink admits the grants with which an Inflow lets its sender write them. Tokens refill with time, so a peer
// that stalls occupies nothing. The chunks themselves measure the link (sample.go). Each rate keeps a short queue
// (estimator.go), as far as that leaves it a share against other traffic (floor.go), and all that the link carries of
// its approved rate (approved_rate.go).
//
// The package does no I/O and reads only the Clock that it is given, so the transport and the simulator both run it.
package pacing

import (
	"sync"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// Clock is the time of a Link.
type Clock interface {
	Now() time.Time
	// RunAfter runs callback after delay, and never before it has returned.
	RunAfter(delay time.Duration, callback func())
}

// Limits holds the operator's settings. A field is 0 if it is not set.
type Limits struct {
	// LinkRate is the nominal rate of both directions. It replaces the estimates.
	LinkRate host.Rate
	// MaxSendRate caps the rate of the uplink.
	MaxSendRate host.Rate
}

// Link is safe for concurrent use. The callbacks of its flows run under its lock, so they must neither block nor call
// into this package.
type Link struct {
	mutex            sync.Mutex
	clock            Clock
	uplink, downlink *bucket
	validatorCount   int
	// round counts the calls of StartRound.
	round uint64
	quota quota
}

// quota counts the bytes that one peer sends unasked in a round.
type quota struct{ totalBytes, urgentBytes, relayedBytes int }

// NewLink returns a link without peers.
func NewLink(clock Clock, limits Limits) *Link {
	link := &Link{clock: clock, validatorCount: 1}
	link.uplink = newBucket(link, limits.LinkRate, limits.MaxSendRate, 2*targetQueue)
	link.downlink = newBucket(link, limits.LinkRate, 0, roundTripTime)
	link.StartRound(0)
	return link
}

// SetValidatorCount sets n, from which follows how many peers must agree on a rate.
func (link *Link) SetValidatorCount(validatorCount int) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.validatorCount = validatorCount
}

// SetApprovedRate sets the rate that the ledger has approved for both directions, or 0 if it states none.
func (link *Link) SetApprovedRate(rate host.Rate) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.uplink.estimator.setApprovedRate(rate)
	link.downlink.estimator.setApprovedRate(rate)
}

// StartRound renews each peer's quota of the bytes that it may send unasked. Further ones get only an idle downlink.
func (link *Link) StartRound(shardBytes int) {
	// An honest peer sends at most its ledger quota, its default budgets of 16 batches, two sums and two stripes.
	const payloadBytes, shardCount = 16 << 20, 20
	const usualPayloadBytes = 512 << 10
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.round++
	link.quota = quota{totalBytes: payloadBytes + shardCount*shardBytes, urgentBytes: usualPayloadBytes + 2*shardBytes}
}

// GetRates implements host.Host.GetLinkRates.
func (link *Link) GetRates() host.LinkRates {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return host.LinkRates{
		Send:              link.uplink.getCapacity(),
		Receive:           link.downlink.getCapacity(),
		ProvenSend:        link.uplink.applyLimits(link.uplink.estimator.peakThroughput),
		IsSendMeasured:    link.uplink.estimator.isMeasured,
		IsReceiveMeasured: link.downlink.estimator.isMeasured,
	}
}

// Peer is one party on a Link. All its flows together get one turn, so it gains nothing by using several connections.
type Peer struct {
	link             *Link
	isValidator      bool
	uplink, downlink account
	// prefixBytes is what the peer lets the next message send before a grant, as of its latest on any connection.
	prefixBytes int
	// inflow has stated statedPrefixBytes to the peer.
	inflow            *Inflow
	statedPrefixBytes int
	// used was offered in round.
	round         uint64
	used          quota
	receivedBytes map[wire.Kind]int
}

// account is a peer's state in one direction.
type account struct {
	// finishTags holds, by class, the virtual time at which the peer's next turn is due.
	finishTags [classCount]int
	path       path
}

// NewPeer returns a peer of link. Only validators have a say in the rates.
func (link *Link) NewPeer(isValidator bool) *Peer {
	return &Peer{
		link: link, isValidator: isValidator, prefixBytes: maxUnofferedBytes, receivedBytes: map[wire.Kind]int{},
	}
}

// GetProgress implements host.Host.GetProgress.
func (peer *Peer) GetProgress(kind wire.Kind) host.Progress {
	peer.link.mutex.Lock()
	defer peer.link.mutex.Unlock()
	return host.Progress{ReceivedBytes: peer.receivedBytes[kind], IsDownlinkFull: peer.link.isDownlinkFull()}
}

// isDownlinkFull also holds while the rate is far too high: more validators are then in the middle of a message than
// can be faulty or slow.
func (link *Link) isDownlinkFull() bool {
	// The initial chunks of 60 validators take 4 s at 25 Mbit/s.
	const maxChunkInterval = 5 * time.Second
	maxSlowCount := link.validatorCount - identity.GetQuorum(link.validatorCount)
	if link.downlink.isFull || len(link.downlink.flows) <= maxSlowCount {
		return link.downlink.isFull
	}
	cutoff := link.clock.Now().Add(-maxChunkInterval)
	senders := map[*account]bool{}
	for _, active := range link.downlink.flows {
		if active.priority > wire.PrioritySpeculative && active.account.path.recordedAt.After(cutoff) {
			senders[active.account] = true
		}
	}
	return len(senders) > maxSlowCount
}

// ChargeSent counts sizeBytes that were written without an Outflow.
func (peer *Peer) ChargeSent(sizeBytes int) {
	peer.link.mutex.Lock()
	defer peer.link.mutex.Unlock()
	peer.link.uplink.addDebt(sizeBytes)
}

// ChargeReceived counts sizeBytes that arrived without an Inflow.
func (peer *Peer) ChargeReceived(sizeBytes int) {
	peer.link.mutex.Lock()
	defer peer.link.mutex.Unlock()
	peer.link.downlink.addDebt(sizeBytes)
	// An idle peer would otherwise begin its next message with the prefix of a rate that was far too high.
	if peer.link.getPrefixSize() < peer.statedPrefixBytes/2 {
		peer.inflow.sendGrant()
	}
}
