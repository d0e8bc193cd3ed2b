package server

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// reservingSession reserves memory as a validator's session does, and answers with Request.End bytes.
type reservingSession struct {
	Session
	reserve protocol.MemoryReserver
}

func (reservingSession) SetWorkCharger(func(time.Duration)) {}
func (reservingSession) Close()                             {}

func (session reservingSession) HandleRequest(request *protocol.Request, reply func(*protocol.Response)) {
	sizes := map[protocol.Operation]protocol.ResponseSize{
		protocol.GetEntries:  {Bytes: 2*protocol.MaxEntriesBytes + 1, IsBulk: true},
		protocol.GetArtifact: {Bytes: 1000, IsBulk: true},
		protocol.GetOpening:  {Bytes: 1000},
		protocol.GetReceipt:  {Bytes: 1000, ScanBytes: 1 << 30},
	}
	session.reserve(sizes[request.Operation], func() { reply(&protocol.Response{Body: make([]byte, request.End)}) })
}

// startReservingServer returns a function that connects the workstation keyIndex of another hospital.
func startReservingServer(t *testing.T) (connect func(keyIndex byte) *fixture) {
	server := &Server{
		Post: func(_ any, event func()) { event() }, Timeouts: GetDefaultTimeouts(),
		OpenSession: func(_ identity.PublicKey, reserve protocol.MemoryReserver) Session {
			return reservingSession{reserve: reserve}
		},
	}
	key, logger := identity.NewKeyFromSeed([32]byte{1}), slog.New(slog.DiscardHandler)
	mesh, err := transport.NewMesh(transport.MeshConfig{Key: key, Logger: logger})
	requireSuccess(t, err)
	t.Cleanup(mesh.Close)
	acceptor := transport.NewAcceptor(
		transport.AcceptorConfig{Mesh: mesh, ServeClient: server.ServeClient, Logger: logger})
	acceptor.SetPolicy(ratelimit.Policy{
		OwnHospital: "own", MaxBodyBytes: 1 << 30, GetHospital: func(identity.PublicKey) string { return "other" },
	})
	acceptor.SetAccess(nil, 0, func(identity.PublicKey) bool { return true })
	listener := memorynet.Listen(memorynet.NewAddress(), 0)
	var serving sync.WaitGroup
	serving.Go(func() { _ = acceptor.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return func(keyIndex byte) *fixture {
		connected := &fixture{}
		dialer := transport.Dialer{Key: identity.NewKeyFromSeed([32]byte{2, keyIndex})}
		dialer.WrapRoundTripper = func(next http.RoundTripper) http.RoundTripper {
			connected.next = next
			return connected
		}
		connected.client, err = dialer.Dial(t.Context(), listener.Addr().String(), key.GetPublicKey())
		requireSuccess(t, err)
		context.AfterFunc(t.Context(), connected.client.Close)
		return connected
	}
}

// requestPagesWithoutReading requests pages of pageBytes until the connection ends.
func (fixture *fixture) requestPagesWithoutReading(pageBytes int64) {
	writer := transport.NewFrameWriter(fixture.stream)
	message := wire.NewMessage(0, protocol.Request{Operation: protocol.GetEntries, End: pageBytes})
	for err := error(nil); err == nil; err = writer.Flush() {
		_ = writer.WriteMessage(message) // Flush repeats the error.
	}
}

func TestUnreadResponsesDelayNoResponseThatCreditNeeds(t *testing.T) {
	const smallPageBytes, fullPageBytes = 8 << 10, 16 << 20
	for name, test := range map[string]struct {
		pageBytes int64
		keyIndex  byte
		operation protocol.Operation
	}{
		"opening for the same key":          {fullPageBytes, 0, protocol.GetOpening},
		"receipt for the same key":          {fullPageBytes, 0, protocol.GetReceipt},
		"receipt for a colleague":           {fullPageBytes, 1, protocol.GetReceipt},
		"model for a colleague, small page": {smallPageBytes, 1, protocol.GetArtifact},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connect := startReservingServer(t)
				for range 3 {
					go connect(0).requestPagesWithoutReading(test.pageBytes)
				}
				time.Sleep(5 * time.Second)
				startedAt := time.Now()
				connect(test.keyIndex).call(t, test.operation)
				if delay := time.Since(startedAt); delay > 100*time.Millisecond {
					t.Errorf("the response took %v, expected at most 100ms", delay)
				}
			})
		})
	}
}
