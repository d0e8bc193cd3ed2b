package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/time/rate"
)

// maxHandshakeBytes holds a TLS handshake and an upgrade request. Without it, crypto/tls would buffer a certificate of
// 256 KiB for each of maxHandshakeCount unauthenticated connections.
const maxHandshakeBytes = 2 * maxUpgradeBytes

// handshake is an incoming connection whose key is not yet known. Its source address stands in for its hospital.
type handshake struct {
	socket *bufferedSocket
	source *handshakeSource
	// evicted is closed if a newer connection replaces this one.
	evicted chan struct{}
}

// handshakeSource is an IPv4 address or an IPv6 /64 network that has at least one handshake.
type handshakeSource struct {
	prefix         netip.Prefix
	handshakeCount int
	// turn lets one handshake at a time wait for the rate limiter, which therefore serves the sources round-robin.
	turn chan struct{}
}

func getSourcePrefix(remote net.Addr) netip.Prefix {
	endpoint, _ := remote.(*net.TCPAddr) // All other kinds of address count as one source.
	address := endpoint.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

// addHandshake makes room, if needed, by closing the oldest connection of the source that has the most.
func (acceptor *Acceptor) addHandshake(socket *bufferedSocket) *handshake {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	if len(acceptor.handshakes) == min(maxHandshakeCount, acceptor.shares.Handshakes) {
		oldest := slices.MaxFunc(acceptor.handshakes, func(left, right *handshake) int {
			return cmp.Compare(left.source.handshakeCount, right.source.handshakeCount)
		})
		_ = oldest.socket.Close()
		close(oldest.evicted)
		acceptor.removeHandshakeLocked(oldest)
	}
	if acceptor.sources == nil {
		acceptor.sources = map[netip.Prefix]*handshakeSource{}
	}
	prefix := getSourcePrefix(socket.RemoteAddr())
	if acceptor.sources[prefix] == nil {
		acceptor.sources[prefix] = &handshakeSource{prefix: prefix, turn: make(chan struct{}, 1)}
	}
	added := &handshake{socket: socket, source: acceptor.sources[prefix], evicted: make(chan struct{})}
	added.source.handshakeCount++
	acceptor.handshakes = append(acceptor.handshakes, added)
	return added
}

func (acceptor *Acceptor) removeHandshake(removed *handshake) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	acceptor.removeHandshakeLocked(removed)
}

func (acceptor *Acceptor) removeHandshakeLocked(removed *handshake) {
	index := slices.Index(acceptor.handshakes, removed)
	if index < 0 {
		return
	}
	acceptor.handshakes = slices.Delete(acceptor.handshakes, index, index+1)
	removed.source.handshakeCount--
	if removed.source.handshakeCount == 0 {
		delete(acceptor.sources, removed.source.prefix)
	}
}

// waitForTurn returns nil once the handshake may use processor time.
func (pending *handshake) waitForTurn(ctx context.Context, limiter *rate.Limiter) error {
	select {
	case pending.source.turn <- struct{}{}:
		defer func() { <-pending.source.turn }()
		return limiter.Wait(ctx)
	case <-pending.evicted:
		return net.ErrClosed
	}
}

// limitedSocket limits the bytes that TLS can read, and so buffer.
type limitedSocket struct {
	*bufferedSocket
	remainingBytes int
}

func (socket *limitedSocket) Read(buffer []byte) (int, error) {
	if socket.remainingBytes == 0 {
		return 0, errors.New("a handshake message or the upgrade request is too long")
	}
	count, err := socket.bufferedSocket.Read(buffer[:min(len(buffer), socket.remainingBytes)])
	socket.remainingBytes -= count
	return count, err
}

// recordReader gives each read one record. A member could otherwise begin a handshake message at any time, and so have
// 256 KiB buffered on each of its connections.
type recordReader struct {
	*tls.Conn
	socket *limitedSocket
}

func (reader recordReader) Read(buffer []byte) (int, error) {
	// RFC 8446, section 5.2, allows a header of 5 bytes and an expansion of 256.
	reader.socket.remainingBytes = 5 + tlsRecordSize + 256
	return reader.Conn.Read(buffer)
}
