package ratednet

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// Config describes an Endpoint.
type Config struct {
	Clock *virtualtime.Clock
	// Site may be shared by several endpoints.
	Site           *Site
	Limits         pacing.Limits
	ValidatorCount int
	IsValidator    bool
	MessageTypes   wire.MessageTypes
	// Latency is that of the endpoint's chunks and grants.
	Latency time.Duration
}

// Endpoint is what transport.Mesh is to a process.
type Endpoint struct {
	Config
	Link *pacing.Link
	// ForgeGrant and ForgeStamp, if not nil, change what the endpoint reports.
	ForgeGrant func(*pacing.Grant)
	ForgeStamp func(*pacing.Stamp)

	peers        map[*Endpoint]*peer
	ingressBytes int
}

type peer struct {
	pacer *pacing.Peer
	// copyCounts counts the consensus messages in transit, by kind and header.
	copyCounts map[string]int
	// connections holds the outgoing ones, by lane.
	connections [wire.LaneCount]*connection
}

// NewEndpoint returns an endpoint that can send to any other on the same clock.
func NewEndpoint(config Config) *Endpoint {
	link := pacing.NewLink(linkClock{config.Clock}, config.Limits)
	link.SetValidatorCount(config.ValidatorCount)
	return &Endpoint{Config: config, Link: link, peers: map[*Endpoint]*peer{}}
}

type linkClock struct{ *virtualtime.Clock }

// Now implements pacing.Clock.
func (clock linkClock) Now() time.Time { return time.Unix(0, 0).Add(clock.Elapsed) }

func (endpoint *Endpoint) getPeer(other *Endpoint) *peer {
	if endpoint.peers[other] == nil {
		endpoint.peers[other] = &peer{pacer: endpoint.Link.NewPeer(other.IsValidator), copyCounts: map[string]int{}}
	}
	return endpoint.peers[other]
}

// GetProgress implements host.Host.GetProgress.
func (endpoint *Endpoint) GetProgress(from *Endpoint, kind wire.Kind) host.Progress {
	return endpoint.getPeer(from).pacer.GetProgress(kind)
}

// Send calls deliver once message has arrived, unless it is canceled or repeats a queued one. The links count it as
// sizeBytes, and its last byte takes at least latency between them.
func (endpoint *Endpoint) Send(
	to *Endpoint, message wire.Message, sizeBytes int, latency time.Duration, deliver func(),
) {
	route := Route{Clock: endpoint.Clock, From: endpoint.Site, To: to.Site, Latency: latency}
	lane := message.Kind.GetLane()
	switch {
	case endpoint.Site == to.Site:
		route.TransferBytes(sizeBytes, deliver)
	case lane != wire.LaneConsensus:
		queued := &transfer{message: message, sizeBytes: max(sizeBytes, 1), latency: latency, deliver: deliver}
		endpoint.getConnection(to, lane).pushTransfer(queued)
	default:
		copyCounts := endpoint.getPeer(to).copyCounts
		content := string(message.Kind) + string(message.Header)
		if copyCounts[content] == host.MaxCopyCount {
			return
		}
		copyCounts[content]++
		endpoint.getPeer(to).pacer.ChargeSent(sizeBytes)
		route.TransferBytes(sizeBytes, func() {
			copyCounts[content]--
			if copyCounts[content] == 0 {
				delete(copyCounts, content)
			}
			to.ingressBytes += sizeBytes
			to.getPeer(endpoint).pacer.ChargeReceived(sizeBytes)
			if message.Kind == wire.KindDecline {
				to.handleDecline(endpoint, message)
			}
			deliver()
		})
	}
}

// CancelTransfers cancels all queued messages for to. Chunks that have entered a socket still arrive.
func (endpoint *Endpoint) CancelTransfers(to *Endpoint) {
	for _, opened := range endpoint.getPeer(to).connections {
		if opened == nil {
			continue
		}
		for _, queued := range opened.queue {
			queued.isCanceled = true
		}
		opened.advanceQueue()
	}
}

func (endpoint *Endpoint) getConnection(to *Endpoint, lane wire.Lane) *connection {
	target := endpoint.getPeer(to)
	if target.connections[lane] == nil {
		target.connections[lane] = newConnection(endpoint, to)
	}
	return target.connections[lane]
}

func (endpoint *Endpoint) handleDecline(from *Endpoint, message wire.Message) {
	kind, err := wire.DecodeHeader[wire.Kind](message)
	if err == nil {
		endpoint.getConnection(from, kind.GetLane()).cancelKind(*kind)
	}
}
