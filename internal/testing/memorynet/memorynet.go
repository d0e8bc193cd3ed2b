// Package memorynet provides listeners and connections without sockets. They block only on channels, so a test can use
// them under the virtual clock of testing/synctest, where no scheduling delay causes a timeout.
package memorynet

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Each direction of a connection buffers maxChunkCount writes of up to maxChunkBytes, as a kernel would.
const (
	maxChunkBytes = 32 << 10
	maxChunkCount = 128
)

// Host is the loopback host of every address from NewAddress.
const Host = "127.0.0.2"

var (
	// listeners maps the port of each open listener to it.
	listeners sync.Map
	lastPort  atomic.Int32
)

type listener struct {
	address  *net.TCPAddr
	latency  time.Duration
	accepted chan net.Conn
	closed   chan struct{}
}

// NewAddress returns an address that no other test of this process has.
func NewAddress() string { return fmt.Sprint(Host, ":", lastPort.Add(1)) }

// Listen returns a listener at an unused address from NewAddress. Its connections delay each write by latency.
func Listen(address string, latency time.Duration) net.Listener {
	created := &listener{
		address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), latency: latency,
		accepted: make(chan net.Conn), closed: make(chan struct{}),
	}
	listeners.Store(strconv.Itoa(created.address.Port), created)
	return created
}

func (listener *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.accepted:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *listener) Close() error {
	wasOpen := listeners.CompareAndDelete(strconv.Itoa(listener.address.Port), listener)
	if wasOpen {
		close(listener.closed)
	}
	return nil
}

func (listener *listener) Addr() net.Addr { return listener.address }

// LookupHost resolves every name to Host.
func LookupHost(context.Context, string) ([]string, error) { return []string{Host}, nil }

// DialContext connects to the listener with the port of address, whatever its host.
func DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	value, isOpen := listeners.Load(port)
	if !isOpen {
		return nil, err
	}
	target := value.(*listener)
	client, server := newConnectionPair(target.latency)
	select {
	case target.accepted <- server:
		return client, nil
	case <-target.closed:
	case <-ctx.Done():
		err = ctx.Err()
	}
	_ = client.Close()
	return nil, err
}

func newConnectionPair(latency time.Duration) (client, server net.Conn) {
	client, clientRemote := net.Pipe()
	server, serverRemote := net.Pipe()
	go copyBuffered(serverRemote, clientRemote, latency)
	go copyBuffered(clientRemote, serverRemote, latency)
	return client, server
}

// copyBuffered closes destination after the last byte of source. Bytes for a closed destination are discarded.
func copyBuffered(destination, source net.Conn, latency time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, maxChunkCount)
	defer close(chunks)
	go func() {
		for chunk := range chunks {
			time.Sleep(time.Until(chunk.dueAt))
			_, _ = destination.Write(chunk.data)
		}
		_ = destination.Close()
	}()
	buffer := make([]byte, maxChunkBytes)
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if count > 0 {
			chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(latency)}
		}
	}
}
