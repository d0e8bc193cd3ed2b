package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// A peer without an address has no open port. It dials reverse connections, on which the side that accepts sends.
const (
	reversePathSuffix = "/reverse"
	// reverseIdleTimeout ends a reverse connection that may be dead. Validators send heartbeats more often.
	reverseIdleTimeout = 5 * time.Second
	// reverseHeartbeatInterval applies while a message waits between two chunks.
	reverseHeartbeatInterval = time.Second
)

var errNoReverseConnection = errors.New("the peer has no address and has not connected")

// serveReverse hands connection to the link that sends on its lane, in place of any earlier one.
func (mesh *Mesh) serveReverse(ctx context.Context, connection *Connection) error {
	peer := mesh.getPeer(connection.Key)
	if peer == nil || *peer.address.Load() != "" {
		return fmt.Errorf("key %v is not a peer without an address", connection.Key)
	}
	link := peer.links[connection.lane]
	earlier := link.reverse.Swap(connection)
	if earlier != nil {
		earlier.Close()
	}
	defer context.AfterFunc(peer.ctx, connection.Close)()
	link.redial.notify()
	select {
	case link.accepted <- connection:
		<-ctx.Done()
	case <-ctx.Done():
	}
	return ctx.Err()
}

// acceptReverse takes the place of a dial to a peer without an address.
func (link *link) acceptReverse(ctx context.Context, timeout time.Duration) (io.ReadWriteCloser, error) {
	select {
	case connection := <-link.accepted:
		limitUnsentBytes(connection.socket.Conn)
		return acceptedStream{connection.Reader.source, connection.Writer.destination, connection}, nil
	case <-time.After(timeout):
		return nil, errNoReverseConnection
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type acceptedStream struct {
	io.Reader
	io.Writer
	connection *Connection
}

// Close implements io.Closer.
func (accepted acceptedStream) Close() error {
	accepted.connection.Close()
	return nil
}

// keepReverse always keeps the reverse connection of the consensus lane, and another while answers are due on it.
func (link *link) keepReverse(ctx context.Context) {
	for ctx.Err() == nil && (link.lane == wire.LaneConsensus || link.answerExpected.wait(ctx) == nil) {
		backoff := time.After(link.mesh.config.TimeoutFactor.Scale(maxRedialDelay))
		err := link.receiveReverse(ctx)
		link.mesh.config.Logger.Debug("reverse connection ended", "peer", link.peer.key, "cause", err)
		select {
		case <-backoff:
		case <-ctx.Done():
		}
	}
}

func (link *link) receiveReverse(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	upgraded, socket, err := link.dialPath(ctx, GetLanePath(link.lane)+reversePathSuffix)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = upgraded.Close() })
	return link.mesh.receive(ctx, &Connection{
		Key: link.peer.key, Reader: NewFrameReader(upgraded), Writer: NewFrameWriter(upgraded),
		socket: socket, lane: link.lane, isReverse: true, cancel: cancel,
	})
}
