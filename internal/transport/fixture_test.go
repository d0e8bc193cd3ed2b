package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/wire"
)

const (
	testTimeout      = 20 * time.Second
	testMaxBodyBytes = 64 << 20
)

func newTestKey(number byte) *identity.PrivateKey { return identity.NewKeyFromSeed([32]byte{number}) }

var clientKey = newTestKey(100)

func TestMain(m *testing.M) {
	DialContext = memorynet.DialContext
	LookupHost = memorynet.LookupHost
	m.Run()
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", *new(T), testTimeout)
		panic("unreachable")
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func listenInMemory(t testing.TB) net.Listener {
	listener := memorynet.Listen(memorynet.NewAddress(), 0)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

type delivery struct {
	from    identity.PublicKey
	message wire.Message
	release func()
}

// testValidator is a Mesh and its Acceptor on an in-memory listener. Tests start it inside synctest.Test.
type testValidator struct {
	*Mesh
	acceptor   *Acceptor
	key        identity.PublicKey
	address    string
	deliveries chan delivery
	connected  chan identity.PublicKey
	rejections chan identity.PublicKey
	stop       func()
	isStarved  atomic.Bool
}

func startTestValidator(
	t testing.TB, number byte, serveClient func(context.Context, *Connection) error,
) *testValidator {
	t.Helper()
	listener, logger := listenInMemory(t), slog.New(slog.DiscardHandler)
	validator := &testValidator{
		key: newTestKey(number).GetPublicKey(), address: listener.Addr().String(),
		deliveries: make(chan delivery, 10_000), connected: make(chan identity.PublicKey, 1000),
		rejections: make(chan identity.PublicKey, 1),
	}
	spoolDirectory := t.TempDir()
	var err error
	validator.Mesh, err = NewMesh(MeshConfig{
		Key: newTestKey(number), Logger: logger, IsStarved: validator.isStarved.Load,
		HandleMessage: func(from identity.PublicKey, message wire.Message, release func()) {
			validator.deliveries <- delivery{from, message, release}
		},
		HandleConnected: func(key identity.PublicKey) { validator.connected <- key },
		HandleRejection: func(key identity.PublicKey) {
			select {
			case validator.rejections <- key:
			default:
			}
		},
		NewSpoolFile: func() SpoolFile {
			file, _ := os.CreateTemp(spoolDirectory, "") // A nil file fails its first write.
			return file
		},
	})
	requireSuccess(t, err)
	validator.acceptor = NewAcceptor(AcceptorConfig{Mesh: validator.Mesh, ServeClient: serveClient, Logger: logger})
	validator.setPeerAddresses(nil)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- validator.acceptor.Serve(ctx, listener) }()
	validator.stop = sync.OnceFunc(func() {
		cancel()
		validator.Close()
		requireSuccess(t, receiveValue(t, served))
	})
	t.Cleanup(validator.stop)
	return validator
}

func (validator *testValidator) setPeerAddresses(peers map[identity.PublicKey]string) {
	validator.acceptor.SetAccess(peers, testMaxBodyBytes, func(key identity.PublicKey) bool {
		return key == clientKey.GetPublicKey()
	})
}

func (validator *testValidator) receiveMessage(t testing.TB) wire.Message {
	t.Helper()
	received := receiveValue(t, validator.deliveries)
	received.release()
	return received.message
}

func (validator *testValidator) dial(t testing.TB, dialer Dialer) *Client {
	t.Helper()
	dialer.Key = clientKey
	client, err := dialer.Dial(t.Context(), validator.address, validator.key)
	requireSuccess(t, err)
	t.Cleanup(client.Close)
	return client
}

// serveEcho answers each request with its body.
func serveEcho(_ context.Context, connection *Connection) error {
	for {
		if _, err := connection.Reader.ReadFrame(FrameLimits{MaxRequestHeaderBytes, testMaxBodyBytes}); err != nil {
			return err
		}
		body, err := connection.Reader.ReadBody()
		if err == nil {
			err = sendResponse(connection, body)
		}
		if err != nil {
			return err
		}
	}
}

func sendResponse(connection *Connection, body []byte) error {
	_ = connection.Writer.WriteMessage(wire.NewMessage(0, protocol.Response{Checkpoint: "echo"}).WithBody(body))
	return connection.Writer.Flush()
}

// relay forwards connections. A partition silences its connections for good, as a long retransmission backoff
// does, and those that are opened before heal.
type relay struct {
	address     string
	target      atomic.Pointer[string]
	generation  atomic.Int64 // Odd during a partition.
	acceptCount atomic.Int64
	// nextDelay holds up the next bytes once, as a retransmission timeout does.
	nextDelay atomic.Int64
	// chunkDelay is the time for each 4 KiB toward the target.
	chunkDelay time.Duration
}

func startRelay(t testing.TB, target string, chunkDelay time.Duration) *relay {
	return serveRelay(t, listenInMemory(t), target, chunkDelay)
}

func serveRelay(t testing.TB, listener net.Listener, target string, chunkDelay time.Duration) *relay {
	started := &relay{address: listener.Addr().String(), chunkDelay: chunkDelay}
	started.target.Store(&target)
	// The virtual clock stops with the test, so each forward must first wake up and find its connection closed.
	t.Cleanup(func() {
		_ = listener.Close() // A redial would start another forward.
		time.Sleep(2 * chunkDelay)
	})
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			generation := started.generation.Load() &^ 1
			started.acceptCount.Add(1)
			context.AfterFunc(t.Context(), func() { _ = source.Close() })
			destination, err := memorynet.DialContext(t.Context(), "tcp", *started.target.Load())
			if err != nil {
				_ = source.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { _ = destination.Close() })
			go started.forward(destination, source, generation, chunkDelay)
			go started.forward(source, destination, generation, 0)
		}
	}()
	return started
}

func (relay *relay) partition() { relay.generation.Add(1) }
func (relay *relay) heal()      { relay.generation.Add(1) }

func (relay *relay) forward(destination io.WriteCloser, source io.Reader, generation int64, chunkDelay time.Duration) {
	for buffer := make([]byte, 4<<10); ; time.Sleep(chunkDelay) {
		count, err := source.Read(buffer)
		if chunkDelay > 0 && count == len(buffer) {
			time.Sleep(time.Duration(relay.nextDelay.Swap(0)))
		}
		if relay.generation.Load() != generation {
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			_ = destination.Close()
			return
		}
	}
}
