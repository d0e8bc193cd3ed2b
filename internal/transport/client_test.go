package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

var testRequest = &protocol.Request{Operation: protocol.GetStatus}

func makeRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

func requireEcho(t *testing.T, client *Client, length int) {
	t.Helper()
	body := makeRandomBytes(length)
	response, err := client.CallWithBody(t.Context(), testRequest, length, bytes.NewReader(body))
	requireSuccess(t, err)
	if response.Checkpoint != "echo" || !bytes.Equal(response.Body, body) {
		t.Fatalf("a body of %d bytes came back as %d other bytes", length, len(response.Body))
	}
}

func TestCallCarriesBodiesOfAllSizes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, serveEcho)
		ctx, cancel := context.WithCancel(t.Context())
		client, err := Dialer{Key: clientKey}.Dial(ctx, validator.address, validator.key)
		requireSuccess(t, err)
		cancel()
		for _, length := range []int{
			0, 1, tlsRecordSize, tlsRecordSize + 1, frameBufferSize, socketBufferSize + 1, 5_000_003, 0,
		} {
			requireEcho(t, client, length)
		}
		client.SetMaxResponseBodyBytes(9)
		if _, err := client.CallWithBody(t.Context(), testRequest, 10,
			bytes.NewReader(make([]byte, 10))); !errors.Is(err,
			ErrInvalidFrame) {
			t.Errorf("a response above the limit: %v", err)
		}
		for _, length := range []int{3, 5} {
			_, err := validator.dial(t, Dialer{}).CallWithBody(t.Context(), testRequest, length,
				strings.NewReader("four"))
			if err == nil || !strings.Contains(err.Error(), "bodyLength") {
				t.Errorf("4 bytes for bodyLength=%d: %v", length, err)
			}
		}
	})
}

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (function roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return function(request)
}

func newAlteringDialer(alter func(*http.Request)) Dialer {
	return Dialer{Key: clientKey, WrapRoundTripper: func(next http.RoundTripper) http.RoundTripper {
		return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
			alter(request)
			return next.RoundTrip(request)
		})
	}}
}

func TestHandshakeRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, serveEcho)
		if _, err := (Dialer{Key: clientKey}).Dial(t.Context(), validator.address,
			newTestKey(2).GetPublicKey()); !errors.Is(err, ErrWrongServerKey) {
			t.Errorf("wrong server key: %v", err)
		}
		if _, err := (Dialer{Key: newTestKey(2)}).Dial(t.Context(), validator.address, validator.key); !errors.Is(err,
			ErrKeyRejected) {
			t.Errorf("unknown client key: %v", err)
		}
		for expected, alter := range map[string]func(*http.Request){
			`status 426: "protocol is \"fedledger/1\", expected \"fedledger/6\""`: func(request *http.Request) {
				request.Header.Set("Upgrade", "fedledger/1")
			},
			"status 403": func(request *http.Request) { request.URL.Path = "/peer/0" },
			"status 404": func(request *http.Request) { request.URL.Path = "/peer/3" },
		} {
			if _, err := newAlteringDialer(alter).Dial(t.Context(), validator.address, validator.key); err == nil ||
				!strings.Contains(err.Error(), expected) {
				t.Errorf("Dial: %v, expected %s", err, expected)
			}
		}
	})
}

func TestCertificateWithoutItsPrivateKeyIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, serveEcho)
		certificate, err := getCertificate(clientKey)
		requireSuccess(t, err)
		certificate.PrivateKey = newTestKey(2).GetEd25519()
		upgrader := &upgrader{certificate: certificate, serverKey: validator.key, silenceTimeout: testTimeout}
		if _, err := upgrader.upgrade(t.Context(), validator.address, ClientPath); err == nil ||
			!strings.Contains(err.Error(), "remote error: tls") {
			t.Errorf("upgrade: %v, expected a TLS alert", err)
		}
	})
}

func TestDialUsesProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, listener, targets := startTestValidator(t, 1, serveEcho), listenInMemory(t), make(chan string, 1)
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				targets <- request.Method + " " + request.Host
				source, _, _ := http.NewResponseController(writer).Hijack()
				destination, _ := memorynet.DialContext(t.Context(), "tcp", validator.address)
				_, _ = io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n")
				go func() { _, _ = io.Copy(source, destination) }()
				_, _ = io.Copy(destination, source)
			}))
		}()
		getProxy = http.ProxyURL(&url.URL{Scheme: "http", Host: listener.Addr().String()})
		defer func() { getProxy = FindProxy }()
		requireEcho(t, validator.dial(t, Dialer{}), 1<<20)
		if target := receiveValue(t, targets); target != "CONNECT "+validator.address {
			t.Errorf("the proxy got %q", target)
		}
	})
}

func TestSilenceFailsHandshakeCallAndUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, serveEcho)
		relay := startRelay(t, validator.address, 0)
		validator.address = relay.address
		dialer := Dialer{Key: clientKey, SilenceTimeout: time.Second}
		clients := map[int]*Client{0: validator.dial(t, dialer), 32 << 20: validator.dial(t, dialer)}
		relay.partition()
		for length, client := range clients {
			if _, err := client.CallWithBody(t.Context(), testRequest, length,
				bytes.NewReader(make([]byte, length))); !errors.Is(err, ErrSilent) {
				t.Errorf("call with %d bytes: %v, expected ErrSilent", length, err)
			}
		}
		if _, err := dialer.Dial(t.Context(), relay.address, validator.key); !errors.Is(err, ErrSilent) {
			t.Errorf("Dial: %v, expected ErrSilent", err)
		}
	})
}

func TestAnnouncedDelayExtendsSilenceTimeoutUpToLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			_, _ = connection.Reader.ReadFrame(FrameLimits{MaxHeaderBytes: 100})
			_ = connection.Writer.SendHeartbeat(Heartbeat{NextDelay: MaxHeartbeatDelay})
			time.Sleep(1500 * time.Millisecond)
			_ = sendResponse(connection, nil)
			_ = connection.Writer.SendHeartbeat(Heartbeat{NextDelay: time.Hour})
			<-ctx.Done()
			return nil
		})
		client := validator.dial(t, Dialer{SilenceTimeout: time.Second})
		requireEcho(t, client, 0)
		if _, err := client.Call(t.Context(), testRequest); !errors.Is(err, ErrSilent) {
			t.Errorf("Call: %v, expected ErrSilent", err)
		}
	})
}

func TestEarlyResponseDoesNotBlockUploadForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			_ = sendResponse(connection, nil)
			<-ctx.Done()
			return nil
		})
		client := validator.dial(t, Dialer{SilenceTimeout: time.Second})
		if _, err := client.CallWithBody(t.Context(), testRequest, 32<<20,
			bytes.NewReader(make([]byte, 32<<20))); !errors.Is(err, ErrSilent) {
			t.Errorf("CallWithBody: %v, expected ErrSilent", err)
		}
	})
}

// slowStream stands for a client that is starved of CPU before each write.
type slowStream struct{ io.ReadWriteCloser }

func (stream slowStream) Write(data []byte) (int, error) {
	time.Sleep(1200 * time.Millisecond)
	return stream.ReadWriteCloser.Write(data)
}

func TestSlowClientDoesNotBlameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := Dialer{SilenceTimeout: time.Second, WrapRoundTripper: func(next http.RoundTripper) http.RoundTripper {
			return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
				response, err := next.RoundTrip(request)
				if err == nil {
					response.Body = slowStream{response.Body.(io.ReadWriteCloser)}
				}
				return response, err
			})
		}}
		requireEcho(t, startTestValidator(t, 1, serveEcho).dial(t, dialer), 0)
	})
}

// lateConnection reports a timeout once although bytes are waiting, as Go does after a deadline has passed.
type lateConnection struct {
	net.Conn
	hasTimedOut bool
}

func (connection *lateConnection) Read(buffer []byte) (int, error) {
	if !connection.hasTimedOut {
		connection.hasTimedOut = true
		return 0, os.ErrDeadlineExceeded
	}
	return copy(buffer, "waiting"), nil
}

func TestExpiredDeadlineStillReadsWaitingBytes(t *testing.T) {
	connection, _ := net.Pipe()
	socket := &timedSocket{Conn: &lateConnection{Conn: connection}, readTimeout: time.Second}
	if count, err := socket.Read(make([]byte, 10)); count != len("waiting") || err != nil {
		t.Errorf("Read = %d, %v", count, err)
	}
}

func TestCancelEndsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		validator := startTestValidator(t, 1, func(_ context.Context, connection *Connection) error {
			_, _ = connection.Reader.ReadFrame(FrameLimits{MaxHeaderBytes: 100})
			cancel()
			_, err := connection.Reader.ReadFrame(FrameLimits{})
			return err
		})
		if _, err := validator.dial(t, Dialer{SilenceTimeout: time.Hour}).Call(ctx, testRequest); !errors.Is(err,
			context.Canceled) {
			t.Errorf("Call: %v, expected context.Canceled", err)
		}
	})
}

func TestConnectionLimitAndRevocationCloseConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan error, 2*maxClientConnectionCount)
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			ended <- serveEcho(ctx, connection)
			return nil
		})
		var clients []*Client
		for range maxClientConnectionCount + 1 {
			clients = append(clients, validator.dial(t, Dialer{}))
		}
		_ = receiveValue(t, ended)
		if _, err := clients[0].Call(t.Context(), testRequest); err == nil {
			t.Error("the oldest connection is still open")
		}
		validator.setPeerAddresses(nil)
		requireEcho(t, clients[1], 1)
		validator.acceptor.SetAccess(nil, 0, func(identity.PublicKey) bool { return false })
		for range maxClientConnectionCount {
			_ = receiveValue(t, ended)
		}
	})
}

func TestConnectionLimitGrowsWithTheStudies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const studyCount = 5
		validator := startTestValidator(t, 1, serveEcho)
		validator.acceptor.SetPolicy(ratelimit.Policy{
			HospitalCount: 1, GetHospital: func(identity.PublicKey) string { return "" },
			CountStudies: func(identity.PublicKey) int { return studyCount },
		})
		var clients []*Client
		for range maxClientConnectionCount + studyCount*connectionsPerStudy + 1 {
			clients = append(clients, validator.dial(t, Dialer{}))
		}
		synctest.Wait() // Another goroutine closes the oldest connection.
		if _, err := clients[0].Call(t.Context(), testRequest); err == nil {
			t.Error("the oldest connection is still open")
		}
		requireEcho(t, clients[1], 1)
	})
}

func TestHandshakeLimitClosesOldest(t *testing.T) {
	acceptor := newHandshakeAcceptor()
	oldest, remote := net.Pipe()
	acceptor.addHandshake(newBufferedSocket(oldest))
	for range maxHandshakeCount {
		connection, _ := net.Pipe()
		acceptor.addHandshake(newBufferedSocket(connection))
	}
	_ = remote.SetReadDeadline(time.Now().Add(testTimeout))
	if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) ||
		len(acceptor.handshakes) != maxHandshakeCount {
		t.Errorf("the oldest handshake read %v, and %d remain", err, len(acceptor.handshakes))
	}
}

// observedConnection calls onWritten before Write returns.
type observedConnection struct {
	net.Conn
	onWritten func()
}

func (connection observedConnection) Write(data []byte) (int, error) {
	connection.onWritten()
	return len(data), nil
}

// The goroutine that writes the upgrade request may be descheduled until the first call has begun.
func TestEarlierWriteDoesNotResumeReadTimeout(t *testing.T) {
	local, remote := net.Pipe()
	defer func() { _ = errors.Join(local.Close(), remote.Close()) }()
	socket := &timedSocket{readTimeout: time.Second}
	socket.Conn = observedConnection{local, sync.OnceFunc(socket.suspendReadTimeout)}
	socket.suspendReadTimeout()
	for writeIndex, expectedTimeout := range []time.Duration{0, time.Second} {
		_, _ = socket.Write([]byte{0})
		if timeout := socket.setReadDeadline(0); timeout != expectedTimeout {
			t.Errorf("the read timeout after write %d is %v, expected %v", writeIndex, timeout, expectedTimeout)
		}
	}
}
