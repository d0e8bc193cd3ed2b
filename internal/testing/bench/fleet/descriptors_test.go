package fleet

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

func TestRemoteLimitClosesOnlyIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers []net.Conn
		limited := newRemoteLimiter(2,
			slog.New(slog.DiscardHandler)).wrap(roundTripperFunc(func(*http.Request) (*http.Response, error) {
			stream, peer := net.Pipe()
			peers = append(peers, peer)
			return &http.Response{Body: stream}, nil
		}), "own:1")
		connect := func(address string) io.Reader {
			response, err := limited.RoundTrip(httptest.NewRequest(http.MethodGet, "https://"+address, nil))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = response.Body.Close() })
			return response.Body
		}
		busy, _, own := connect("remote:1"), connect("remote:2"), connect("own:1")
		go func() { _, _ = io.Copy(io.Discard, busy) }()
		connect("remote:3")
		go func() { _, _ = io.Copy(io.Discard, own) }()
		for index, expected := range []error{nil, io.ErrClosedPipe, nil} {
			if _, err := peers[index].Write([]byte{0}); !errors.Is(err, expected) {
				t.Errorf("a write to connection %d has error %v, expected %v", index, err, expected)
			}
		}
	})
}
