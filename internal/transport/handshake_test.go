package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/durable/descriptors"
	"tavora.example/fedledger/internal/testing/memorynet"
)

func TestOversizedHandshakeIsClosedBeforeItIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, err := memorynet.DialContext(t.Context(), "tcp", startTestValidator(t, 1, serveEcho).address)
		requireSuccess(t, err)
		defer func() { _ = socket.Close() }()
		requireSuccess(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
		// Two TLS records of 16 KiB begin a ClientHello of 65,535 bytes.
		record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, tlsRecordSize-4)...)
		_, _ = socket.Write(append(record, record...))
		if _, err := socket.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the validator buffers %d unauthenticated bytes, expected it to close the connection",
				2*len(record))
		}
	})
}

// remoteConnection is a connection from address.
type remoteConnection struct {
	net.Conn
	address string
}

func (connection remoteConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.ParseIP(connection.address)}
}

func (remoteConnection) Close() error { return nil }

// newHandshakeAcceptor returns an Acceptor with enough descriptors that maxHandshakeCount is its limit.
func newHandshakeAcceptor() *Acceptor {
	return &Acceptor{shares: descriptors.Shares{Handshakes: 2 * maxHandshakeCount}}
}

func addHandshakeFrom(acceptor *Acceptor, address string) *handshake {
	return acceptor.addHandshake(newBufferedSocket(remoteConnection{address: address}))
}

func TestHandshakeFloodEvictsOnlyItsOwnConnections(t *testing.T) {
	acceptor := newHandshakeAcceptor()
	honest := addHandshakeFrom(acceptor, "2001:db8:0:1::1")
	for index := range maxHandshakeCount + 1 {
		addHandshakeFrom(acceptor, fmt.Sprintf("2001:db8::%x", index))
	}
	if acceptor.handshakes[0] != honest || len(acceptor.handshakes) != maxHandshakeCount {
		t.Errorf("the oldest of %d handshakes is from %v, expected %d and %v", len(acceptor.handshakes),
			acceptor.handshakes[0].source.prefix, maxHandshakeCount, honest.source.prefix)
	}
	acceptor.removeHandshake(honest)
	if len(acceptor.sources) != 1 {
		t.Errorf("%d sources remain, expected 1", len(acceptor.sources))
	}
}

func TestHandshakeFloodDelaysAnotherSourceByOneHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acceptor := newHandshakeAcceptor()
		limiter := rate.NewLimiter(rate.Every(time.Second), 1)
		for range 100 {
			flooding := addHandshakeFrom(acceptor, "192.0.2.2")
			go func() { _ = flooding.waitForTurn(t.Context(), limiter) }()
		}
		synctest.Wait()
		startedAt := time.Now()
		requireSuccess(t, addHandshakeFrom(acceptor, "192.0.2.1").waitForTurn(t.Context(), limiter))
		if delay := time.Since(startedAt); delay != 2*time.Second {
			t.Errorf("the handshake waited %v, expected 2s", delay)
		}
	})
}
