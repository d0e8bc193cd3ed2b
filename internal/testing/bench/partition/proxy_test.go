package partition

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func connectThrough(t *testing.T, proxy *httptest.Server, address string) (net.Conn, int) {
	t.Helper()
	connection, err := net.Dial("tcp", proxy.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, _ = fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodConnect})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = connection.Close(), response.Body.Close() })
	return connection, response.StatusCode
}

func TestProxyHoldsBytesWhileBlocked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	proxy := &Proxy{Destinations: []string{listener.Addr().String()}}
	server := httptest.NewServer(proxy)
	defer server.Close()
	if _, status := connectThrough(t, server, server.Listener.Addr().String()); status != http.StatusForbidden {
		t.Errorf("status for an unlisted destination is %d, expected 403", status)
	}
	client, _ := connectThrough(t, server, proxy.Destinations[0])
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = peer.Close() }()

	proxy.SetBlocked(proxy.Destinations)
	for _, end := range []net.Conn{client, peer} {
		_, _ = io.WriteString(end, "held")
	}
	buffer := make([]byte, 4)
	for _, end := range []net.Conn{client, peer} {
		_ = end.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		if count, err := end.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a blocked link gave %d bytes and error %v, expected neither data nor a reset", count, err)
		}
	}
	proxy.SetBlocked(nil)
	for _, end := range []net.Conn{client, peer} {
		_ = end.SetReadDeadline(time.Time{})
		if _, err := io.ReadFull(end, buffer); err != nil || string(buffer) != "held" {
			t.Errorf("the healed link gave %q and error %v, expected the held bytes", buffer, err)
		}
	}
}
