package byzantine

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

var errBytesDropped = errors.New("the connection lost bytes while the validator was silent")

// WrapListener returns a listener whose connections, old and new, send nothing while the validator is silent.
func (adversary *Adversary) WrapListener(inner net.Listener) net.Listener {
	return &faultyListener{inner, adversary}
}

type faultyListener struct {
	net.Listener
	adversary *Adversary
}

// Accept implements net.Listener.
func (listener *faultyListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &faultyConnection{Conn: connection, adversary: listener.adversary}, nil
}

type faultyConnection struct {
	net.Conn
	adversary       *Adversary
	hasDroppedBytes atomic.Bool
	isClosed        atomic.Bool
	closeOnce       sync.Once
}

// Read implements net.Conn. A flooder that is not stealthy reads nothing, so its peers' answers queue up.
func (connection *faultyConnection) Read(buffer []byte) (int, error) {
	adversary := connection.adversary
	for !adversary.isStealthy() && adversary.isEnabled(scenario.Flood) && !connection.isClosed.Load() {
		time.Sleep(time.Second)
	}
	return connection.Conn.Read(buffer)
}

// Write implements net.Conn.
func (connection *faultyConnection) Write(data []byte) (int, error) {
	if connection.adversary.takeOpportunity(scenario.Silent) {
		connection.adversary.countAction(scenario.Silent, "dropped_writes")
		connection.hasDroppedBytes.Store(true)
		return len(data), nil
	}
	if connection.hasDroppedBytes.Load() {
		return 0, errBytesDropped
	}
	return connection.Conn.Write(data)
}

// Close implements net.Conn. A silent validator does not even end the stream, but waits for the peer to do so.
func (connection *faultyConnection) Close() error {
	connection.isClosed.Store(true)
	if !connection.adversary.isEnabled(scenario.Silent) {
		return connection.Conn.Close()
	}
	connection.closeOnce.Do(func() {
		go func() {
			_ = connection.SetReadDeadline(time.Time{})
			_, _ = io.Copy(io.Discard, connection.Conn)
			_ = connection.Conn.Close()
		}()
	})
	return nil
}
