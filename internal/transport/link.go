package transport

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// Timing of links; journal/peer-links.md gives the reasons.
const (
	// acknowledgementTimeout is the time without a heartbeat after which a link dials a replacement connection.
	// It includes the time for which the peer may delay one.
	acknowledgementTimeout = 1200*time.Millisecond + 2*acknowledgementInterval
	// peerSilenceTimeout abandons a connect or handshake before the kernel's retransmissions become rare.
	peerSilenceTimeout = 2 * time.Second
	minRedialDelay     = 50 * time.Millisecond
	maxRedialDelay     = time.Second
	// maxUnreachableAge is the age at which a failed dial drops a queued message.
	maxUnreachableAge = 10 * time.Second
)

// link keeps the outgoing connection of one lane to one peer.
type link struct {
	mesh  *Mesh
	peer  *peer
	lane  wire.Lane
	queue *sendQueue
	// redial is notified when the peer is known to be reachable.
	redial signal
	// reverse is the latest connection from a peer without an address, which accepted hands to run.
	reverse  atomic.Pointer[Connection]
	accepted chan *Connection
	// answerExpected is notified at each request whose answer the peer sends on this lane.
	answerExpected signal

	// The fields below belong to run.
	sender        *sender
	lastDialAt    time.Time
	redialDelay   time.Duration
	isUnreachable bool
	hasConnected  bool
	// sendingWork is charged with all that the link carries. While it is in debt, the peer's requests wait.
	sendingWork *ratelimit.Work
	// fetchRequests holds the peer's requests whose answers this link carries.
	fetchRequests chan fetchRequest
	// requestCounts counts the peer's requests and declines, by the kind of their answer.
	requestCounts [256]atomic.Uint32
	builds        declinedBuilds
}

// run replaces a silent connection only once another is established. So an outage is left at the speed of a fresh
// handshake instead of TCP's retransmission backoff, and a peer that is merely slow keeps its transfer.
func (link *link) run(ctx context.Context) {
	// The transfers to a removed peer must not stay pending.
	defer func() { link.queue.expire(time.Now().Add(time.Second)) }()
	defer link.stopSender()
	factor := link.mesh.config.TimeoutFactor
	for link.waitUntilDialIsDue(ctx) {
		link.lastDialAt = time.Now()
		link.redialDelay = min(max(2*link.redialDelay, factor.Scale(minRedialDelay)), factor.Scale(maxRedialDelay))
		connection, err := link.dial(ctx)
		switch {
		case ctx.Err() != nil && err != nil:
		case err != nil:
			link.queue.expire(time.Now().Add(-factor.Scale(maxUnreachableAge)))
			link.reportReachability(err)
			if link.sender != nil && !link.sender.isHealthy() {
				link.sender.suspend()
			}
		case link.sender != nil && link.sender.isHealthy():
			_ = connection.Close()
		default:
			link.stopSender()
			if link.hasConnected && link.lane == wire.LaneConsensus {
				link.peer.replacementCount.Add(1)
			}
			link.hasConnected = true
			link.sender = startSender(connection, link, factor.Scale(acknowledgementTimeout)+link.peer.roundTrip.get())
			link.reportReachability(nil)
		}
	}
}

func (link *link) dial(ctx context.Context) (io.ReadWriteCloser, error) {
	if *link.peer.address.Load() == "" {
		return link.acceptReverse(ctx, link.mesh.config.TimeoutFactor.Scale(peerSilenceTimeout))
	}
	connection, socket, err := link.dialPath(ctx, GetLanePath(link.lane))
	if err == nil {
		socket.setTimeouts(0, 0)
		if link.lane != wire.LaneConsensus {
			limitUnsentBytes(socket.Conn)
		}
	}
	return connection, err
}

func (link *link) dialPath(ctx context.Context, path string) (io.ReadWriteCloser, *bufferedSocket, error) {
	timeout := link.mesh.config.TimeoutFactor.Scale(peerSilenceTimeout) + 2*link.peer.roundTrip.get()
	if link.isStarved() {
		ctx = WithSilenceTimeout(ctx, handshakeTimeout)
	}
	connection, socket, err := link.dialWithTimeout(ctx, path, timeout)
	if errors.Is(err, ErrSilent) && !link.isStarved() {
		link.startRoundTripProbe()
	}
	return connection, socket, err
}

func (link *link) dialWithTimeout(
	ctx context.Context, path string, silenceTimeout time.Duration,
) (io.ReadWriteCloser, *bufferedSocket, error) {
	upgrader := &upgrader{
		certificate: link.mesh.certificate, serverKey: link.peer.key, egressBytes: &link.mesh.egressBytes,
		silenceTimeout: silenceTimeout,
		onRead:         func(length int) { link.peer.downlink.chargeRead(ctx, length) },
	}
	connection, err := upgrader.upgrade(link.peer.roundTrip.traceHandshake(ctx), *link.peer.address.Load(), path)
	return connection, upgrader.socket.Load(), err
}

// waitUntilDialIsDue returns false once ctx has ended.
func (link *link) waitUntilDialIsDue(ctx context.Context) bool {
	for ctx.Err() == nil {
		var nonEmpty, changed signal
		var backoff <-chan time.Time
		if link.sender != nil && link.sender.hasEnded() {
			link.stopSender()
		}
		isNeeded := link.sender == nil || !link.sender.isHealthy()
		switch {
		case !isNeeded:
		case link.sender == nil && link.lane != wire.LaneConsensus && link.queue.isEmpty():
			nonEmpty = link.queue.nonEmpty // Only the consensus lane polls an unreachable peer for nothing.
		default:
			backoff = time.After(time.Until(link.lastDialAt.Add(link.redialDelay - rand.N(link.redialDelay/2+1))))
		}
		if link.sender != nil {
			changed = link.sender.changed
		}
		select {
		case <-backoff:
			if !link.awaitDelayedHeartbeat(ctx) {
				return true
			}
		case <-link.redial:
			if isNeeded {
				return true
			}
		case <-nonEmpty:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func (mesh *Mesh) isStarved() bool { return mesh.config.IsStarved != nil && mesh.config.IsStarved() }

// isStarved reports whether either end lacks CPU time. A peer's claim delays only the replacement of its own
// connections, whereas the handshakes of hundreds of members would take all the time that a starved validator has.
func (link *link) isStarved() bool {
	claimedAt := link.peer.starvedAt.Load()
	return link.mesh.isStarved() || claimedAt != nil && time.Since(*claimedAt) < handshakeTimeout
}

// awaitDelayedHeartbeat reports whether the silent connection of a starved process has recovered by itself. Replacing
// each one would cost the process as much as a round.
func (link *link) awaitDelayedHeartbeat(ctx context.Context) (isHealthy bool) {
	if link.sender == nil || !link.isStarved() {
		return false
	}
	select {
	case <-time.After(StarvationAllowance):
	case <-link.sender.ctx.Done():
	case <-link.redial:
	case <-ctx.Done():
	}
	return link.sender.isHealthy()
}

func (link *link) stopSender() {
	if link.sender == nil {
		return
	}
	if time.Since(link.sender.startedAt) > maxRedialDelay && !link.isUnreachable {
		link.redialDelay = 0
	}
	cause := link.sender.stop()
	link.mesh.config.Logger.Debug("outgoing connection ended", "peer", link.peer.key, "lane", link.lane, "cause", cause)
	link.sender = nil
	link.queue.rewind()
}

// reportReachability takes the result of a dial, and logs changes only.
func (link *link) reportReachability(err error) {
	wasUnreachable := link.isUnreachable
	link.isUnreachable = err != nil
	if link.lane != wire.LaneConsensus {
		return
	}
	logger := link.mesh.config.Logger
	link.reportVersion(err)
	if link.mesh.config.HandleRejection != nil && errors.Is(err, errKeyRejectedByServer) {
		link.mesh.config.HandleRejection(link.peer.key)
	}
	departure, isDeparture := errors.AsType[*departureError](err)
	if isDeparture && len(departure.proof) > 0 && link.mesh.config.HandleDepartureProof != nil {
		link.mesh.config.HandleDepartureProof(departure.proof)
	}
	if err == nil {
		logger.Info("connected to peer", "address", *link.peer.address.Load())
		for _, other := range link.peer.links[wire.LaneConsensus+1:] {
			other.redial.notify()
		}
		link.mesh.config.HandleConnected(link.peer.key)
	} else if !wasUnreachable {
		logger.Warn("peer is unreachable", "address", *link.peer.address.Load(), "peer", link.peer.key, "cause", err)
	}
}

func (link *link) reportVersion(dialErr error) {
	handleVersion := link.mesh.config.HandleVersion
	switch mismatch, isMismatch := errors.AsType[*VersionError](dialErr); {
	case handleVersion == nil:
	case isMismatch:
		handleVersion(link.peer.key, mismatch.RemoteVersion)
	case dialErr == nil:
		handleVersion(link.peer.key, wire.Version)
	}
}
