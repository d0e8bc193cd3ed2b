package pacing

import (
	"time"

	"tavora.example/fedledger/internal/wire"
)

const (
	// All senders together may hold the grants of windowTime unused, and each of them minWindowBytes. The latter lets a
	// sender to 40 validators fill 80 Mbit/s behind a queue of 1 s.
	windowTime     = 250 * time.Millisecond
	minWindowBytes = 256 << 10
	// MinMeasuredBytes is the size from which a message measures the uplink. A sender's socket takes a shorter one
	// whole.
	MinMeasuredBytes = minWindowBytes + 1
)

// Grant is the state of a receiver. Each one supersedes the earlier ones.
type Grant struct {
	_ struct{} `cbor:",toarray"`
	// The sender may write the first GrantedBytes of the message with Sequence.
	Sequence     uint64
	GrantedBytes int
	// PrefixBytes of each later message need no grant.
	PrefixBytes int
	// Arrival is that of the latest chunk.
	Arrival Arrival
	// IsDownlinkFull states that the grants wait for the receiver's tokens, and not for the sender's data.
	IsDownlinkFull bool
}

// Inflow grants the messages of one incoming connection, one at a time. It cannot stop a peer that ignores its grants,
// which can fill the link with any packets.
type Inflow struct {
	flow
	peer          *Peer
	onGrant       func(Grant)
	kind          wire.Kind
	sequence      uint64
	receivedBytes int
	// reported has the sender's Position, and lastArrival the receiver's.
	reported, lastArrival Arrival
	meter                 queueMeter
}

// NewInflow returns a flow whose grants onGrant must pass to the sender. The first follows at once.
func (peer *Peer) NewInflow(onGrant func(Grant)) *Inflow {
	downlink := peer.link.downlink
	inflow := &Inflow{peer: peer, onGrant: onGrant}
	inflow.account = &peer.downlink
	inflow.countReadyBytes = func() int {
		if inflow.isWindowFull() {
			return 0
		}
		return min(downlink.getChunkSize(), inflow.sizeBytes-inflow.admittedBytes)
	}
	inflow.onAdmitted = func(int) { inflow.sendGrant() }
	inflow.onOverload = func() {
		inflow.admittedBytes = inflow.receivedBytes
		inflow.sendGrant()
	}
	peer.link.mutex.Lock()
	defer peer.link.mutex.Unlock()
	inflow.sendGrant()
	return inflow
}

func (inflow *Inflow) isWindowFull() bool {
	downlink := inflow.peer.link.downlink
	windowBytes := max(downlink.countBytes(windowTime)/len(downlink.flows), minWindowBytes)
	return inflow.admittedBytes-inflow.receivedBytes >= windowBytes
}

// getPrefixSize lets the prefixes of half the validators fill the link until their first grants take effect.
func (link *Link) getPrefixSize() int {
	return link.downlink.countBytes(2*roundTripTime) / link.validatorCount
}

func (inflow *Inflow) sendGrant() {
	peer := inflow.peer
	peer.inflow = inflow
	peer.statedPrefixBytes = peer.link.getPrefixSize()
	inflow.onGrant(Grant{
		Sequence: inflow.sequence, GrantedBytes: inflow.admittedBytes, PrefixBytes: peer.statedPrefixBytes,
		Arrival: inflow.reported, IsDownlinkFull: peer.link.downlink.isFull,
	})
}

// Begin starts a message of kind, messageType and sizeBytes. offer may have any content. The caller must End it.
func (inflow *Inflow) Begin(offer Offer, kind wire.Kind, messageType wire.MessageType, sizeBytes int) {
	peer := inflow.peer
	link := peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	inflow.kind = kind
	inflow.sequence = offer.Sequence
	inflow.sizeBytes = sizeBytes
	inflow.receivedBytes = 0
	inflow.isOrdered = kind == wire.KindShardDelivery && sizeBytes >= minOrderedBytes
	inflow.priority = peer.chargeQuota(offer, messageType, sizeBytes)
	// The sender writes the prefix without a grant.
	inflow.admittedBytes = max(min(offer.PrefixBytes, sizeBytes), 0)
	link.downlink.addDebt(inflow.admittedBytes)
	inflow.account.finishTags[inflow.getClass()] = link.downlink.getStartTag(&inflow.flow) + inflow.admittedBytes
	link.downlink.flows = append(link.downlink.flows, &inflow.flow)
	link.downlink.admitFlows()
}

// chargeQuota returns the priority of an offered message. Priorities are strict, so the quotas bound for how long
// faulty peers can hold up the lower ones.
func (peer *Peer) chargeQuota(offer Offer, messageType wire.MessageType, sizeBytes int) wire.Priority {
	link := peer.link
	if peer.round != link.round {
		peer.round = link.round
		peer.used = quota{}
	}
	priority := messageType.MaxPriority
	// What is urgent for the receiver need not be for the sender.
	if priority <= wire.PriorityQuorum {
		priority = max(min(offer.Priority, priority), wire.PrioritySpeculative)
	}
	if messageType.IsSolicited {
		return priority
	}
	usedBytes := &peer.used.totalBytes
	if messageType.IsRelayed {
		usedBytes = &peer.used.relayedBytes
	}
	*usedBytes += sizeBytes
	if *usedBytes > link.quota.totalBytes {
		return wire.PrioritySpeculative
	}
	if priority > wire.PriorityQuorum && peer.used.urgentBytes+sizeBytes <= link.quota.urgentBytes {
		peer.used.urgentBytes += sizeBytes
		return priority
	}
	return min(priority, wire.PriorityQuorum)
}

// HandleChunk is called when the stamp of a chunk arrives. position counts the bytes that have arrived from all peers.
func (inflow *Inflow) HandleChunk(chunk Chunk, position int) {
	link := inflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	inflow.receivedBytes += chunk.SizeBytes
	inflow.peer.receivedBytes[inflow.kind] += chunk.SizeBytes
	inflow.admittedBytes = max(inflow.admittedBytes, inflow.receivedBytes)

	now := link.clock.Now()
	arrival := Arrival{Sequence: inflow.sequence, Stamp: chunk.Stamp, ArrivedAt: now.UnixNano()}
	isLong := inflow.sizeBytes >= MinMeasuredBytes
	if isLong {
		inflow.reported = arrival
	}
	arrival.Stamp.Position = position
	link.downlink.recordArrival(inflow.peer, inflow.account, inflow.lastArrival, arrival)
	inflow.lastArrival = arrival
	inflow.meter.recordTransit(now, arrival)
	link.downlink.estimator.recordPosition(now, position, inflow.meter.queue)
	// Until the whole message is granted, the arrival is reported with the next grant.
	if isLong && inflow.admittedBytes == inflow.sizeBytes {
		inflow.sendGrant()
	}
	link.downlink.admitFlows()
}

// End follows the last chunk of a message, its withdrawal or the loss of its connection.
func (inflow *Inflow) End() {
	link := inflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.downlink.removeFlow(&inflow.flow)
}
