package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// Errors of a handshake.
var (
	ErrWrongServerKey = errors.New("the server has another identity key")
	ErrKeyRejected    = errors.New("the validator does not know this identity key")
	// errKeyRejectedByServer is an ErrKeyRejected after the server has proven its key. Anyone can forge an earlier one.
	errKeyRejectedByServer = fmt.Errorf("%w", ErrKeyRejected)
)

const (
	maxUpgradeBytes = 8 << 10
	// A process that waits longer than maxSchedulingDelay for a CPU repeats a connect that timed out.
	maxSchedulingDelay = 100 * time.Millisecond
	maxConnectCount    = 4
)

// upgrader makes one outgoing connection.
type upgrader struct {
	certificate      tls.Certificate
	serverKey        identity.PublicKey
	silenceTimeout   time.Duration
	egressBytes      *atomic.Uint64
	onRead           func(length int)
	wrapRoundTripper func(http.RoundTripper) http.RoundTripper

	socket atomic.Pointer[bufferedSocket]
}

// getProxy is a variable because FindProxy never proxies the loopback addresses of tests.
var getProxy = FindProxy

// DialContext opens every outgoing connection. Only TestMain replaces it, for tests that run in virtual time.
var DialContext = (&net.Dialer{}).DialContext

// upgrade connects to path at address. The result outlives ctx.
func (upgrader *upgrader) upgrade(ctx context.Context, address, path string) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", UpgradeProtocol)
	var roundTripper http.RoundTripper = upgrader
	if upgrader.wrapRoundTripper != nil {
		roundTripper = upgrader.wrapRoundTripper(roundTripper)
	}
	response, err := roundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, isWritable := response.Body.(io.ReadWriteCloser)
	if response.StatusCode == http.StatusSwitchingProtocols && isWritable && upgrader.socket.Load() != nil {
		return body, nil
	}
	if response.StatusCode == http.StatusGone {
		return nil, readDepartureError(response)
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 256))
	_ = response.Body.Close()
	if mismatch := findVersionMismatch(response.Header); mismatch != nil {
		return nil, mismatch
	}
	if response.StatusCode == http.StatusTooEarly {
		return nil, ErrKeyDeferred
	}
	return nil, fmt.Errorf("upgrade to %s: status %d: %q",
		UpgradeProtocol, response.StatusCode, strings.TrimSpace(string(reason)))
}

// RoundTrip implements http.RoundTripper. The body of a 101 response is a stream.
func (upgrader *upgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	transport := &http.Transport{
		// net/http detaches a dial from its request, which is useless for a connection that is never reused.
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return upgrader.connect(ctx, address)
		},
		TLSClientConfig:        newTLSConfig(upgrader.certificate, upgrader.verifyServerKey),
		MaxResponseHeaderBytes: maxUpgradeBytes,
		DisableCompression:     true,
	}
	defer transport.CloseIdleConnections()
	var isAuthenticated atomic.Bool
	trace := &httptrace.ClientTrace{
		TLSHandshakeStart: func() {
			timeout := GetSilenceTimeout(ctx, upgrader.silenceTimeout)
			upgrader.socket.Load().setTimeouts(timeout, timeout)
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			isAuthenticated.Store(err == nil)
			upgrader.socket.Load().suspendReadTimeout()
		},
	}
	request = request.WithContext(httptrace.WithClientTrace(ctx, trace))
	response, err := NewProxyLoginRetrier(transport).RoundTrip(request)
	if err != nil {
		if socket := upgrader.socket.Load(); socket != nil {
			_ = socket.Close()
		}
		err = classifyHandshakeError(err)
		if errors.Is(err, ErrKeyRejected) && isAuthenticated.Load() {
			err = errKeyRejectedByServer
		}
		return nil, err
	}
	if plaintext, isUpgraded := response.Body.(io.ReadWriter); isUpgraded {
		response.Body = &stream{plaintext: plaintext, socket: upgrader.socket.Load()}
	}
	return response, nil
}

// WrongServerKeyError is ErrWrongServerKey with the key of the server's certificate, which is not authenticated.
type WrongServerKeyError struct{ Actual, Expected identity.PublicKey }

func (mismatch *WrongServerKeyError) Error() string {
	return fmt.Sprintf("%v: %v, expected %v", ErrWrongServerKey, mismatch.Actual, mismatch.Expected)
}

func (*WrongServerKeyError) Unwrap() error { return ErrWrongServerKey }

func (upgrader *upgrader) verifyServerKey(key identity.PublicKey) error {
	if key != upgrader.serverKey {
		return &WrongServerKeyError{Actual: key, Expected: upgrader.serverKey}
	}
	return nil
}

func (upgrader *upgrader) connect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	// The lookup precedes the silence timeout, which is shorter than the resolver's wait for one dead name server.
	ipAddresses, err := resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	for connectCount := 1; ; connectCount++ {
		deadline := time.Now().Add(upgrader.silenceTimeout)
		attempt, cancel := context.WithDeadline(ctx, deadline)
		connection, err := dialAddresses(attempt, ipAddresses, port)
		cancel()
		if err == nil {
			socket := newBufferedSocket(connection)
			socket.egressBytes.Store(upgrader.egressBytes)
			socket.onRead = upgrader.onRead
			socket.setTimeouts(upgrader.silenceTimeout, upgrader.silenceTimeout)
			upgrader.socket.Store(socket)
			return socket, nil
		}
		if ctx.Err() != nil || time.Now().Before(deadline) {
			return nil, err
		}
		runtime.Gosched() // Includes the length of the run queue in the delay.
		if time.Since(deadline) < maxSchedulingDelay || connectCount == maxConnectCount {
			return nil, fmt.Errorf("%w: %w", ErrSilent, err)
		}
	}
}
