package partition

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
)

const (
	relayBufferSize = 32 << 10
	// shapedReadBufferSize holds two segments of the loopback interface.
	shapedReadBufferSize = 128 << 10
)

// Proxy is the HTTP CONNECT proxy of one validator. Each validator has its own in a separate process, because the
// links of 60 validators need more descriptors than one process may hold.
type Proxy struct {
	Gate
	// Destinations are the only addresses that the proxy connects to.
	Destinations []string
}

// ServeHTTP implements http.Handler.
func (proxy *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	address := request.Host
	if request.Method != http.MethodConnect || !slices.Contains(proxy.Destinations, address) {
		http.Error(writer, "expected CONNECT to the address of a validator", http.StatusForbidden)
		return
	}
	if proxy.waitUntilOpen(request.Context(), address) != nil {
		return
	}
	upstream, err := (&net.Dialer{}).DialContext(request.Context(), "tcp", address)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	defer func() { _ = upstream.Close() }()
	downstream, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer func() { _ = downstream.Close() }()
	if _, err := io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	outbound := proxy.Network.GetRoute(proxy.Address, address)
	if connection, isTCP := downstream.(*net.TCPConn); isTCP && len(outbound) > 0 {
		// The kernel would otherwise add megabytes to the link's queue.
		_ = connection.SetReadBuffer(shapedReadBufferSize)
	}
	ended := make(chan struct{}, 2)
	inbound := proxy.Network.GetRoute(address, proxy.Address)
	go proxy.relay(outbound.NewWriter(endpoint{upstream, ended}), buffered, address)
	go proxy.relay(inbound.NewWriter(endpoint{downstream, ended}), upstream, address)
	<-ended
}

// endpoint is the far end of one direction of a connection. Close reports that all of its data has arrived.
type endpoint struct {
	io.Writer
	ended chan<- struct{}
}

func (endpoint endpoint) Close() error {
	endpoint.ended <- struct{}{}
	return nil
}

// relay holds data, and the end of the stream, while address is blocked.
func (proxy *Proxy) relay(destination io.WriteCloser, source io.Reader, address string) {
	defer func() { _ = destination.Close() }()
	buffer := make([]byte, relayBufferSize)
	for {
		count, readError := source.Read(buffer)
		_ = proxy.waitUntilOpen(context.Background(), address) // It fails only with its context.
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}
