package pacing

import "tavora.example/fedledger/internal/wire"

// minChunkCount gives the estimator several arrivals of each message, even if the rate is far too high.
const minChunkCount = 8

// maxUnofferedBytes is one TLS record.
const maxUnofferedBytes = 2 * MinChunkBytes

// MaxUnsentBytes is what the socket of an Outflow should hold beyond the data in flight.
const MaxUnsentBytes = 64 << 10

// Offer precedes the chunks of a message.
type Offer struct {
	_ struct{} `cbor:",toarray"`
	// Sequence numbers the messages of an Outflow.
	Sequence uint64
	// Priority can only lower the one that the receiver derives from the message's kind.
	Priority wire.Priority
	// PrefixBytes follow without a grant.
	PrefixBytes int
}

// Stamp precedes a chunk.
type Stamp struct {
	_ struct{} `cbor:",toarray"`
	// SentAt is in Unix nanoseconds on the sender's clock.
	SentAt int64
	// Position counts the bytes that the sender had written to all its peers.
	Position int
}

// Chunk permits the write of the next SizeBytes of a message.
type Chunk struct {
	Stamp     Stamp
	SizeBytes int
}

// NeedsOffer reports whether a message of sizeBytes is sent in chunks. A smaller one is sent whole, with no grant.
func NeedsOffer(sizeBytes int) bool { return sizeBytes > maxUnofferedBytes }

// Outflow paces the messages of one outgoing connection, one at a time.
type Outflow struct {
	flow
	peer         *Peer
	sequence     uint64
	grantedBytes int
	isWritable   bool
	lastArrival  Arrival
}

// NewOutflow returns a flow that calls onChunk once for each RequestChunk, unless End comes first.
func (peer *Peer) NewOutflow(onChunk func(Chunk)) *Outflow {
	link := peer.link
	outflow := &Outflow{peer: peer}
	outflow.account = &peer.uplink
	outflow.countReadyBytes = func() int {
		if !outflow.isWritable {
			return 0
		}
		sizeBytes := min(link.uplink.getChunkSize(), max(outflow.sizeBytes/minChunkCount+1, MinChunkBytes))
		return min(sizeBytes, outflow.grantedBytes-outflow.admittedBytes)
	}
	outflow.onAdmitted = func(sizeBytes int) {
		outflow.isWritable = false
		stamp := Stamp{SentAt: link.clock.Now().UnixNano(), Position: link.uplink.totalBytes - sizeBytes}
		onChunk(Chunk{Stamp: stamp, SizeBytes: sizeBytes})
	}
	return outflow
}

// Begin starts a message of sizeBytes, which must be positive. The caller must End it.
func (outflow *Outflow) Begin(priority wire.Priority, sizeBytes int) Offer {
	link := outflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	outflow.sequence++
	outflow.priority = priority
	outflow.sizeBytes = sizeBytes
	outflow.admittedBytes = 0
	outflow.grantedBytes = sizeBytes
	if NeedsOffer(sizeBytes) {
		outflow.grantedBytes = min(outflow.peer.prefixBytes, sizeBytes)
	}
	outflow.isWritable = false
	link.uplink.flows = append(link.uplink.flows, &outflow.flow)
	return Offer{Sequence: outflow.sequence, Priority: priority, PrefixBytes: outflow.grantedBytes}
}

// RequestChunk states that the connection has taken the previous chunk, so a peer that does not read gets no tokens.
func (outflow *Outflow) RequestChunk() {
	link := outflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	outflow.isWritable = true
	link.uplink.admitFlows()
}

// HandleGrant takes a reply of the receiver, with any content.
func (outflow *Outflow) HandleGrant(grant Grant) {
	link := outflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	outflow.peer.prefixBytes = max(grant.PrefixBytes, 1) // The offer leaves with the first chunk.
	outflow.account.path.grantCount++
	if grant.IsDownlinkFull && outflow.admittedBytes == outflow.grantedBytes {
		outflow.account.path.awaitedCount++
	}
	if grant.Arrival != outflow.lastArrival {
		link.uplink.recordArrival(outflow.peer, outflow.account, outflow.lastArrival, grant.Arrival)
		outflow.lastArrival = grant.Arrival
	}
	if grant.Sequence == outflow.sequence {
		outflow.grantedBytes = min(max(grant.GrantedBytes, outflow.admittedBytes), outflow.sizeBytes)
		link.uplink.admitFlows()
	}
}

// End follows the last chunk of a message, or withdraws the rest of it.
func (outflow *Outflow) End() {
	link := outflow.peer.link
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.uplink.removeFlow(&outflow.flow)
}
