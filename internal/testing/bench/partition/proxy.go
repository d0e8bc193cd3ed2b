package partition

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
)

const relayBufferSize = 32 << 10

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
	ended := make(chan struct{}, 2)
	go proxy.relay(upstream, buffered, address, ended)
	go proxy.relay(downstream, upstream, address, ended)
	<-ended
}

// relay holds data, and the end of the stream, while address is blocked.
func (proxy *Proxy) relay(destination io.Writer, source io.Reader, address string, ended chan<- struct{}) {
	defer func() { ended <- struct{}{} }()
	buffer := make([]byte, relayBufferSize)
	for {
		count, readError := source.Read(buffer)
		_ = proxy.waitUntilOpen(context.Background(), address) // It fails only with its context.
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}
